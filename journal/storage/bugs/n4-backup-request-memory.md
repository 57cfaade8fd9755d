# N4: One request to `/backup` took 270 MiB

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** A credential that may read everything posted 4 MB of nested lists. Eight at once took a node with a budget of 256 MiB to 1 GB.

**Cause.** The body was an untagged enum, which serde buffers as a tree, at about 65 times its size, before it tries a variant. It was parsed on the thread that serves
clients, and a refusal was not counted as waste.

**Fix.** It is read as one struct with optional fields, so the first wrong byte ends it. It goes through `body::parse`, as every other body does. The JSON is unchanged.

**Test.** `backup::tests::a_request_is_refused_at_its_first_wrong_byte` in `quorate-node`.

**Cost.** None.

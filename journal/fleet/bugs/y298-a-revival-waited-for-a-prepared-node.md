# Y298: after a revival, every shard waited for a node that was only prepared

**Found by** a tester, a model that did not write the code, on unchanged processes. It showed in 6 of about 55 random disasters, and then in 3 runs of 3. Release 0.10.0 has it too.

**How it showed.** A new machine was prepared and started, and nobody had yet ordered `fleet add`. The power failed, a node died, and the runbook's revival was followed. No shard served, and the status asked for the prepared node to be started, although it ran.

**Cause.** The revived machine got the operator's `contacts.json`, which lists prepared nodes. A node has every sweep wait for such a contact, since it may have joined. Only the successor knew of that node, and that node refused the successor's new key.

**Fix.** A revived machine's contacts leave out the prepared nodes of other machines. It then knows of as many later nodes as any other machine that was there before. Its word was worth nothing anyway, since it starts blank.

To have only the successor's first start ignore them was the other choice. The next power cut would have brought the wait back.

**Test.** `so_it_does_while_another_machine_is_prepared_and_not_added` in `cluster/revivals.rs`.

**Cost.** None. **Left.** A sweep that has heard of a prepared node still waits for it after the contact is dropped, until its leader restarts. The tester saw that, and it is not mended.

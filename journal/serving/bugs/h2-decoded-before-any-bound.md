# H2: One message took a gigabyte

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** One 4 MiB message of empty links took 990 MiB. Eight malformed requests a second made a bystander wait 3 to 15 s.

**Cause.** A request was decoded before any bound, and charged as one small request.

**Fix.** A message's items may take four times its size, which is checked before decoding, and waste is charged by size: [charging-bytes](../charging-bytes.md#lists).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's scripts pass, unchanged.

- [`a_list_of_empty_items_is_refused_before_it_is_decoded`](../../../crates/api/tests/lists.rs)
- [`a_large_malformed_request_is_waste_by_its_size`](../../../crates/server/tests/front/frames.rs)

**Cost.** A gRPC `Call` of over 2 MiB is `invalid`.

# R5: An order given to a drill runs on the live fleet

**Found by** a tester of this release's fixes, a model that did not write them. It is what is left of O6.

**How it showed.** A drill was given `fleet retention 1h`. The signed order was read from its `/v1/roster` and posted to the live fleet, with no key. The live fleet's retention
went from for ever to one hour. 2 of 2 runs, on fleets without tokens. Once, a `close-proving` that was signed for one restore lifted the hold of another.

**Cause.** `SignedOrder::message` binds the fleet committee's epoch and a deadline, but not the restore's id.

**Fix.** An order has an optional `restore`, which its members sign. The node where it enters refuses any but its own fleet's. Replicas do not check it, since a restored log holds the
orders of the fleets before it. Without one, an order has the signed bytes, JSON and stored bytes that it had: the stored id hangs on the length of the epoch's hash.

**Tests.** In `restores`: `an_order_that_was_given_to_a_drill_changes_nothing_on_the_live_fleet`, `an_order_that_closes_the_proving_of_one_restore_leaves_another_on_hold` and
`a_fleet_that_was_restored_twice_keeps_the_orders_of_all_three_and_takes_only_its_own`. `vectors/rosters.json` has three new cases, for Python too. No earlier vector changed, and `formats` reads each release's orders.

**Cost.** An order file must be made with the `cluster.toml` of the fleet that is to take it. A verifier of one's own must know the field to read a restored fleet's roster.

**Fleets that 0.3.0 restored** have no id, and went on sharing orders with their source. Their nodes now derive one for orders alone, from the first stand-in's key, and refuse any other order.
The refusal names the line that `cluster.toml` needs. A whole id would have turned away every client and put a running fleet on hold. Asking a node for it would let one node choose the fleet that an order is for.
`a_fleet_that_was_restored_without_an_id_shares_no_order_with_the_one_that_it_came_from` fails without it. It costs that line, and clients of this release once the roster holds such an order.

**A slip.** The new layout first kept a ledger record from being read as JSON, which `formats` showed. The stored bytes were right.

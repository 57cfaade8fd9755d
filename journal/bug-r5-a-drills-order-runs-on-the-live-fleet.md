# R5: An order given to a drill runs on the live fleet (open)

**Found by** a tester of this release's fixes, a model that did not write them. It is what is left of O6.

**How it showed.** A drill was given `fleet retention 1h`. The signed order was read from its `/v1/roster` and posted to the live fleet, with no key. The live fleet's retention
went from for ever to one hour. 2 of 2 runs, on fleets without tokens. Once, a `close-proving` that was signed for one restore lifted the hold of another.

**Cause.** `SignedOrder::message` binds the fleet committee's epoch and a deadline, but not the restore's id.

**Fix.** None was tried, for lack of time: binding the id changes signed bytes. docs/backup.md now warns of it, which is no fix.

**Test.** `restores::an_order_that_was_given_to_a_drill_changes_nothing_on_the_live_fleet` is expected to fail. No test covers `close-proving` between two restores.

**Cost.** None.

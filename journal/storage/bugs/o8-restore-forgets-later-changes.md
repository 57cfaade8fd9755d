# O8: a restore or a rebuild went on as if nothing had been lost

**Found by** testers, models that did not write the code, on 0.3.0. The docs had stated these as limits.

**How it showed.** After a restore, a key that had been revoked since the backup approved and was paid, a withdrawn token read, and a reference was approved again.
A genesis that anyone sent again blocked the proof of its own chain. After a rebuild too, a reference was approved twice.

**Cause.** No node can tell "a key was revoked after the backup" from "nothing happened", and the default was to assume the second.

**Fix.** Each default now waits for someone who can know.

- A restored fleet refuses new decisions, proposals and foundings as `on_hold`, until the fleet committee closes proving. A proof does not lift the hold, since a removed key can show a stale chain.
  The leader refuses, and only a request that has not run. A check where requests enter would have refused the retry of one that the backup holds.
  The fleet committee is exempt: its keys can lift the hold anyway, and a frozen one must thaw first.
- Each named credential gets a new token.
- A salvage stores the ledger's length. A free reference opens nothing while the live epoch is no newer, so any rotation is the committee's word that it has reconciled.

**Tests.** `a_restored_fleet_takes_nothing_new_until_its_committee_closes_proving`, `new_and_restored_machines_let_in_whom_the_fleet_does`, and the simulator's
`a_reference_that_a_loss_may_have_taken_opens_nothing_until_its_committee_has_rotated`. The simulator's random restores draw no id, so they test proofs beside new requests, and not the hold.

**Cost.** A restored fleet is read-only without the fleet committee's keys, and its status does not say that it is on hold. Every tenant needs a new token. After a salvage a committee
with a time lock waits out that lock before it can use references again.

**What is left.** Whoever gives that word can be wrong: after it, an unproved revocation and a lost reference are forgotten. We considered holding references after a restore until each committee
rotates too. That would stop every locked committee's payments for its whole delay, after the fleet committee has already spoken, so we did not.

**Rerun.** The testers' cases pass. We did not run the simulator's new test without the fix.

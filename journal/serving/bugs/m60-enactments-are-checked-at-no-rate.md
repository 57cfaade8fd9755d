# M60: one tenant's flood of foundings and rotations holds up the others (partly open)

**Found by** the project's [measurements](../floods-of-foundings.md) of 0.8.0. It was a caveat with no id and no test.

**Cause.** It is not fully traced. Foundings are checked at a rate, and a test counts that. But enactments, proofs and large proposals are checked at none, and a forged one never reaches the throttle.
So one credential can keep every front and its helper busy. Nobody has shown that this explains the measured waits, in which the flood's generator shared the nodes' cores.

**Fix.** Light enactments wait in a line of their own, at the rate of foundings. A thief who shares the token can delay a removal by a turn of each of his connections, so that line does not slow down on a crowded machine.
Large enactments, large proposals and proofs waited too, but [that was undone](m99-padded-enactments-kept-out-a-removal.md).

**Tests.** `slow::so_does_a_flood_of_enactments` counts the checks while time stands still, and now passes unchanged. `slow::so_does_a_flood_of_large_ones` does the same for [large ones](#large-requests).

**Cost.** Among several credentials, one front takes about 1,000 enactments of 18 members a second from each. The measurements that found the bug were not repeated.

## Large requests

Large enactments, large proposals and proofs now wait in a line of their own, at the same rate. The first try failed for two reasons, and neither holds now:

- Small removals shared the line with padded enactments. They keep their own.
- A newcomer came after all the equal requests of a flood. This line has the scattered times of [M119](m119-true-padding-kept-out-a-veto.md), so a large removal waits for about its own price from each connection.

That gives a thief no longer a delay than he had. The line after the check prices a slow signature at 6 ms, and this one at 0.32 ms. A proof is priced by its signatures and members, since its bound of effort would have slowed honest restores about tenfold.

**Tests.** `slow::so_does_a_flood_of_large_ones` was expected to fail, and passes unchanged. `slow::a_large_removal_overtakes_most_of_its_thiefs_padded_enactments` is new.
The two tests of M119 checked 60 large enactments while no time passed, which is this bug. They now let that time pass, and the veto's place is counted from those that had left when it came.

**Cost.** By calculation, among several credentials one front checks about 3,000 slow signatures a second of each one's large requests, or 12,000 by Ed25519 keys. It does not depend on the fleet's size or its regions. The measurements that found the bug were not repeated.

## Checks that stopped a loop

These were known from reading. Every replica checked a large proof in one step, and its leader did so twice more. So did a replica that read a large enactment from its disk, since it looked ahead only in memory.

Both now go through the [check in pieces](../../rules/bugs/m44-followers-took-their-leaders-word.md). A leader logs a large proof unchecked, and then checks it as its followers do. A forged one takes room in the log while proving is open, but has no effect, and is refused.
`restores::every_signature_of_a_large_proof_is_checked_and_few_in_any_step` counts the checks. `floods::large_enactments_are_replayed_from_every_disk` shows only that a replay still ends, since the simulator's nodes share one verifier.

**Left.** The loop still tests each key of a proved epoch for weakness in one step.

## A thief who keeps reconnecting

This was known from reading too. A connection earns its own small rate once the token's is used up, but begins with nothing. With a quota of `connections`, a thief could end the others' before they had earned a request.

Now a connection begins with one request in hand, if the node has ended one of its credential's to make room in the last ten seconds. To give every connection one would let a client that connects anew for each request pass its quota.
The thief gains a request for each connection, which costs the node less than the connection does. The test is `quotas::whoever_uses_up_a_quota_and_ends_the_others_connections_keeps_out_no_removal`.

**Left.** A thief who replaces half of the quota's connections within the time of one request can still end that request. Nothing tells his connections from the others', so only a token of their own helps.
`quotas::nor_does_he_end_a_request_that_runs` shows that, and is expected to fail. The turn of each of his connections has no test, since a cure would have to tell two holders of one token apart.

# M60: one tenant's flood of foundings and rotations holds up the others (open)

**Found by** the project's [measurements](../floods-of-foundings.md) of 0.8.0. It was a caveat with no id and no test.

**Cause.** It is not fully traced. Foundings are checked at a rate, and a test counts that. But enactments, proofs and large proposals are checked at none, and a forged one never reaches the throttle.
So one credential can keep every front and its helper busy. Nobody has shown that this explains the measured waits, in which the flood's generator shared the nodes' cores.

**Test.** `slow::so_does_a_flood_of_enactments` counts the checks while time stands still, and is expected to fail.

**Not tried.** Enactments could wait in the line of foundings. A thief who shares the token could then delay a large removal by a turn of each of his connections, at a rate that a crowded machine cuts to an eighth. That needs measuring first.

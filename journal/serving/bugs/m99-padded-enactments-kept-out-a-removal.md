# M99: a thief's padded enactments kept out his removal

**Found by** a model tester, on real processes. It came with the fix of [M60](m60-enactments-are-checked-at-no-rate.md).

**How it showed.** A thief with the token kept 150 connections, each with an enactment of 3,000 forged approvals. A removal with two approvals waited until it was `too_late`.

**Cause.** All enactments shared one line, in which each of his was priced at a second. We had believed that a cheap newcomer overtakes dear requests.
But the line's time leaps to that of the last to leave, so the newcomer came after all of his.

**Fix.** That part of M60 is undone. Large enactments, large proposals and proofs left that line, and a light enactment is priced at 10 ms at most. They later got [a line of their own](m60-enactments-are-checked-at-no-rate.md#large-requests).

A truer time in the line would spare a small removal, but a large one would still wait for as much from each connection. It was not built, and the same cause came back as [M119](m119-true-padding-kept-out-a-veto.md).

**Test.** `slow::a_removal_waits_for_none_of_its_thiefs_padded_enactments`.

**Left.** By calculation, each of a thief's connections can still delay a light enactment by 10 ms. That is 1.5 s for 150, and 40 s if he holds all 4,096 on one front.

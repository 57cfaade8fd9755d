# M119: enactments that were padded with true signatures kept out a veto

**Found by** a model tester, on real processes. 0.8.0 has it too.

**How it showed.** A thief with his victims' token kept 500 connections to each of three nodes. Each sent one enactment with 200 true P-256 approvals, by keys that he had made up.
A veto that was sent 60 s before the end of a time lock was answered after 122 s, when the proposal had executed. In two runs, 12 and 6 of 16 honest requests got through. Without the padding, all did.

**Cause.** It is that of [M99](m99-padded-enactments-kept-out-a-removal.md), in the line that comes after the check of signatures. His requests all had one finishing time.
The line's time leapt there when the first left, so a veto that costs 0.6 ms came after the other 499, each of which took 0.3 s. M99's fix had only taken its own case out of the line, and left the cause.

**Fix.** A request that is priced at over 10 ms takes its place as if it cost between once and twice its price, by a draw. So the finishing times of a flood are spread out, and a newcomer waits on average for its own price from each connection.
The line of large requests before the check does the same.

| Other cure | Why not |
|---|---|
| Advance the line's time by the cost over the number of connections, as the tester proposed | A thief can advance it with cheap requests until just before his dear ones, which then leave in one block |
| Cap the price, as for light enactments | Large enactments would again take the loops from other tenants (E41) |
| Refuse approvals by strangers before the line | He can found a committee of his own |
| A line for each order of magnitude | It gives a hard bound, but reorders one signer's requests, and gives each connection several shares |

We reasoned about those four, and built none.

**Cost.** A dear request has on average two thirds of its former share beside cheap ones, and dear requests of different connections no longer leave in their order of arrival.

**Test.** `removal::a_veto_overtakes_a_round_of_dear_enactments_from_many_connections`. Without the fix, the veto comes after all 30. The change to the line of large requests has no test of its own.

**Left.** Each of a thief's connections can still delay a request by 10 ms, or by that request's own price if it is higher.
With the fix, the tester's first case passed 16 times of 16, each within 0.3 s. But in one run a removal that came with 30 P-256 approvals was `too_late` 3 times of 4, beside 500 connections.
`a_removal_with_many_approvals…` is its expected failure. A front cannot tell a thief's connections from his victims' when they share a token, so the cure is to withdraw that token.

# Z7: A thief with the backend's token kept out every stop

**Found by** a tester, a model that did not write the code, by trying each way to end a payment under a used-up quota.

**How it showed.** The thief had a vault's backend key and the tenant's token. He opened a transfer of 5 ETH whose tier waits for 25 s. He then used up `memory_mib` with 16 idle inbox streams and one batch of long polls on each node. Each of seven runs of `quorate decision stop` ended as `limit_reached`, and the gate paid. A rejection, a veto, a freeze and a removal all went through in the same state. A rejection by an id's first digits waited for 29 s, until the polls had ended.

**Cause.** A stop is a vote with the choice `withdraw`. The server had two lists of what passes a used-up quota, and both were older than stops. Each ended in a wildcard, so nothing asked whoever added stops and references to think of them.

**Fix.** One function now says whether a vote opposes a decision, and both places use it. The reads by which a stop finds its decision pass too: by reference, and through the history for an id's first digits. The list names every kind of request, so a new kind does not compile until it is placed.

**Why it is no new way to flood.** A stop gets what a rejection had, and a read of the history gets what a read of the open decisions had. Past `requests_per_s`, a connection has ten requests a second for all these kinds together.

The server cannot tell a stop from an opener's withdrawal, or a stopper from a stranger, since it does not know the epoch. So the exemption cannot be kept for stoppers alone.

**Tests.** `whoever_uses_up_a_quota_keeps_out_no_stop`, in [`quotas.rs`](../../../crates/server/tests/front/quotas.rs), fails with the planted bug `quota-keeps-out-a-stop`. `what_a_stop_needs_is_no_way_around_the_quota` counts what a thief gets of each kind. The tester's script now exits with 0: the first stop succeeds, and nothing is paid.

**Cost.** None for honest clients.

**What is left.** A stop by an id's first digits reads the whole history, at ten pages a second while the quota is used up. A stop by the whole id or by the reference reads no page.

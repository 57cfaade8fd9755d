# Z7: A thief with the backend's token kept out every stop

**Found by** a tester, a model that did not write the code, by trying each way to end a payment under a used-up quota.

**How it showed.** The thief had a vault's backend key and the tenant's token. He opened a transfer of 5 ETH whose tier waits for 25 s. He then used up `memory_mib` with 16 idle inbox streams and one batch of long polls on each node. Each of seven runs of `quorate decision stop` ended as `limit_reached`, and the gate paid. A rejection, a veto, a freeze and a removal all went through in the same state. A rejection by an id's first digits waited for 29 s, until the polls had ended.

**Cause.** A stop is a vote with the choice `withdraw`. The server had two lists of what passes a used-up quota, and both were older than stops. Each ended in a wildcard, so nothing asked whoever added stops and references to think of them.

**Fix.** One function now says whether a vote opposes a decision, and both places use it. The reads by which a stop finds its decision pass too: by reference, and through the history for an id's first digits. The list names every kind of request, so a new kind does not compile until it is placed.

Attacking that fix showed two more ways for the same thief. Both use proposals, which pass `memory_mib`:

- He could fill the node's `in_flight` with them, and the stop and its reads were then shed as `not_admitted`. While a credential's memory is used up, what its quota still lets through now shares the reserve that reports have. Each stream has an even part of that.
- He could take the credential past twice its memory. The node then closed any of its connections whose buffers grew by 32 KiB, which a wallet's stop or a page can need. That rule now spares a connection that holds at most 512 KiB.

**Why it is no new way to flood.** A stop gets what a rejection had, and a read of the history gets what a read of the open decisions had. Past `requests_per_s`, a connection has ten requests a second for all these kinds together.

The server cannot tell a stop from an opener's withdrawal, or a stopper from a stranger, since it does not know the epoch. So the exemption cannot be kept for stoppers alone.

**Tests.** `whoever_uses_up_a_quota_keeps_out_no_stop`, in [`quotas.rs`](../../../crates/server/tests/front/quotas.rs), fails with the planted bug `quota-keeps-out-a-stop`. The two tests that follow it fail with `flood-keeps-out-a-stop` and `quota-closes-a-stoppers-connection`. Those two ways were shown only in these tests, and not on separate processes. `what_a_stop_needs_is_no_way_around_the_quota` counts what a thief gets of each kind. The tester's script now exits with 0: the first stop succeeds, and nothing is paid. A copy of the script that stops by reference, or by twelve digits, does too.

**Cost.** None for honest clients. A credential can hold up to 512 KiB of buffers on each connection beyond its quota, where it was 32 KiB. That is 100 MiB for 200 connections, and stays within the node's `buffer_bytes`.

**What is left.** A stop by an id's first digits reads the whole history, at ten pages a second while the quota is used up. A stop by the whole id or by the reference reads no page of it.

## With no quota

The reserve was closed to a stop if the credential had no `memory_mib`, or one so large that the node was full first. A thief could also fill it with reports or large rotations.

**Fix.** What a stop needs may use the reserve under any credential, at the ten requests a second that each connection earns. Its small steps may go an eighth of `in_flight` past where reports and rotations stop.

**Test.** `nor_does_he_under_a_credential_with_no_quota_if_he_fills_the_reserve_with_reports`, with the planted bug `only-a-quota-gives-a-stop-room`. Four older tests filled a node and expected a plain read to be shed. They now send an approval, or a read that no stop needs, and expect the same counts.

**Cost.** An overloaded node takes up to ten more small reads a second from each connection. The reserve for votes on proposals can be a quarter smaller.

**What is left.** A thief can fill the further eighth too, with stops and reads of his own for a shard that is away, from many connections. Nothing tells those from an honest stop. `a_stop_passes_a_thief_who_sends_stops_on_many_connections` is expected to fail.

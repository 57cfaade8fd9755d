# J20: a key that was named in thousands of committees got no inbox stream

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `memory_mib = 256`, a stranger proposed to add Alice's key in 13,000 committees. Every stream for that key ended before `caught_up`, and her signer voted on nothing and printed nothing.
A key in 7,000 committees of its own lost its stream as soon as another credential opened one, which halved its part of the memory.

**Cause.** A new stream is behind in every committee that names its key, at 384 bytes each, and pays none off before the shard's list is complete. Past the credential's part it was ended, and so was each retry.

**Fix.** One stream of each credential on a node is *spared*: the committees that it is behind in do not count. It keeps that turn until it has caught up, or has stood still for about five seconds while another needs it.
Others that do not fit still end, and get their turn when they come back. A stream gives back its tables as they empty, and the first reason for its end is no longer overwritten.

The signer says why a stream ended before it had caught up, once for each reason, and says when one has. Its health check already failed meanwhile.

**Tests.** These failed without the fix:

- `streams::readers_of_a_key_that_is_named_in_thousands_of_committees_all_catch_up`
- `streams_that_are_behind_in_more_committees_than_fit_catch_up_one_after_another`
- `a_stream_that_is_not_read_or_not_answered_keeps_no_other_from_catching_up`
- `inboxes::a_signer_whose_streams_end_before_they_catch_up_says_so_and_is_not_healthy`

Both of the tester's scripts pass, also with 200,000 committees. Twenty readers of a key in 13,000, begun at once on one node of a debug build, caught up one after another within 56 s.

**Cost.** For each credential, one stream's 384 bytes a committee lie outside `reply_bytes` and the quota: 77 MB for 200,000, until it has read them. Streams that do not fit together take turns, so one that is read slowly delays others of its own credential on that node.

[J22](j22-a-turn-for-each-credential.md) has since made that one turn for the whole node.

**What failed.** At first a stream lost its turn once it held under half of the memory. It was then the largest of the rest, and the retries of the others ended it just before its goal. Of those twenty readers, none caught up while the rest kept trying.

**What I dropped.** Pausing the list until its debts are paid needs no extra memory. But new streams share one list, so an unread one would hold up the rest, and news that is paid before the list reaches its committee would overtake older decisions.

## Two leads that were no bugs

| Lead | On real processes |
|---|---|
| Feeds over HTTP/1 that are never read hold memory | 1,000 of them, over 24 MB of backlog, took a node with `memory_mib = 512` to 173 MiB. Their pages count against `reply_bytes` and `buffer_bytes`, and are dropped |
| In a stall, a new stream leaves out a proposal that an unwitnessed rotation has made stale | It does, for a key that only that proposal names. Leaving it out shows no epoch and reports no end. If a rollback opens the proposal again, the generation changes, which ends the stream, and the next one lists it |

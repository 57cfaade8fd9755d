# Open: a newcomer cannot read past a founder that reaches only it

**What happens.** A fleet of five has just admitted a sixth node, and a shard is still witnessed by the founders' roster. Node 0 loses its links to the other founders, but keeps the one to the newcomer.
Every fallback read on the newcomer then gives up after 3.5 s, while a read on node 1 succeeds. No answer is wrong. A fallback read is needed only while the shard itself cannot answer.

**How it was found.** It was a first attempt at a test for [a planted bug that survived](../planted-bugs-in-full.md). Of the 20 choices of that founder in fleets of 5 and 15, only this one failed.

**Likely cause, not traced.** Node 0 reads for everyone, stalls, and asks its only neighbour. That is the newcomer, which enters the founders' roster by way of one founder.
A wave tries another entrance only from its third try, and a stalled read is begun again before that.

**Why it is open.** It was found just before 0.8.0 was frozen, and it needs three conditions at once.
`a_reader_that_hears_no_majority_stops_no_newcomers_reads` in `witness/tests/fleet/outages.rs` is expected to fail.

# H17: unread inbox streams passed the memory budget

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** One credential leaves 600 inbox streams unread over HTTP/2, while a decision of 128 KiB waits on each of 20 shards. With `memory_mib = 256` the node passed 2,500 MiB.

**Cause.** A new stream queues a query at every shard. Shedding dropped its letters and marked it as stalled, but its other queries stayed in line. Their answers went into its mailbox, and a stalled mailbox was never shed again.

**Fix.** A stalled stream gives up its places in line, and an answer that was under way is dropped. It asks anew when it reads.

**Test.** `a_stream_that_stalls_takes_nothing_from_the_shards_that_it_had_asked_until_it_reads` failed before the fix. The tester's script passes unchanged: the peak is 98 MiB, or 88 over gRPC.

**Elsewhere.** The feed and watches keep no queue of their own. A page that is not read stays among the unread replies, which are shed. The same script, aimed at the feed with proofs, peaks at 74 MiB.

**Cost.** A stream that stalls may have one answer from each shard fetched twice.

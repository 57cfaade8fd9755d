# Y173: a store that fails only the reads of packs

> Fixed. It came with the fix of Y141. A node now remembers a put that cured nothing, and reads on at once when a pack is back.

**Found by** a model tester, on release builds of `fb691c2c`.

**To reproduce it.** Run three nodes and one shard with two mock buckets. Make 18 packs under a window of 2 s, and then order one of seven days. Have one bucket answer 403 to reads of packs, while it gives its label and takes puts.

| How it showed, in two runs of two | Cause, by reading | Fix |
|---|---|---|
| 21 puts in 10 s, and then one every 5 s. A versioned bucket keeps each | `Mender::mend` does not remember a put that cured nothing | It leaves that copy alone for a rest that doubles from ten seconds to an hour, and after three such copies every unreadable one in that store |
| After the store healed, `--healthy` failed for 91 s | `Scrubber::finish` hurries only after a mend, so it clears one missing pack every 5 s | It reads the next at once |
| `shelf verify` said "no good copy", where 0.10.0 printed the 403 | `verify_shelf` ignores `unreadable` | It prints that error |

Once, with only the flag unreadable, the leader rewrote it about four times a second. It now waits five seconds. No put ever changed a pack's bytes.

The test then showed a second source: a round that fails its read-back put the new pack again every five seconds. A node now puts the same pack twice, and after that reads it first.
A copy that is missing or altered is still put at once. A back-off for each copy alone would have put the whole shelf into a versioned bucket once more.

The first version always rested for an hour. Seed 1000000019 failed under it with a store that was not mended. By reading, that store had dropped a put for a moment.

**Cost.** A rotten copy waits about as long as puts to its store have been futile, and at most an hour.

**Tests.** `a_store_that_denies_every_pack_gets_few_puts_and_is_soon_trusted_again` in [`unreadable.rs`](../../../crates/sim/tests/scripts/shelf/unreadable.rs), and two unit tests in `scrub.rs`. The words of `shelf verify` have no test, and none of this was run on real processes.

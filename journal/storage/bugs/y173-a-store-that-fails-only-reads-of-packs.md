# Y173: a store that fails only the reads of packs

> Open. It came with the fix of Y141. Nothing is lost, but packs are put again without end, and the status is slow to recover.

**Found by** a model tester, on release builds of `fb691c2c`.

**To reproduce it.** Run three nodes and one shard with two mock buckets. Make 18 packs under a window of 2 s, and then order one of seven days. Have one bucket answer 403 to reads of packs, while it gives its label and takes puts.

| How it showed, in two runs of two | Cause, by reading | Cure to try |
|---|---|---|
| 21 puts in 10 s, and then one every 5 s. A versioned bucket keeps each | `Mender::mend` does not remember a put that cured nothing | Back off for that store |
| After the store healed, `--healthy` failed for 91 s | `Scrubber::finish` hurries only after a mend, so it clears one missing pack every 5 s | Read the next at once |
| `shelf verify` said "no good copy", where 0.10.0 printed the 403 | `verify_shelf` ignores `unreadable` | Print that error |

Once, with only the flag unreadable, the leader rewrote it about four times a second. No put ever changed a pack's bytes.

**Test.** None.

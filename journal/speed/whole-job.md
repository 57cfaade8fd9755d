# Signers and an executor at the peak

> What the whole job costs beyond the votes, and how one executor came to keep up.

## The executor

On a quiet Zen 3 machine, beside five nodes and 15 s of the peak, one executor had paid 48% of the approvals when the load ended. Two things were wrong.

- **It parsed a committee's pin before every payment,** on its one loop, to see whether another command had moved it. It still reads the file each time, and now parses it only if the text has changed.
- **Its verifier never grew,** so it had no large base table, no wide tables and no huge pages. Its 256 MiB also held 40,000 keys, and the peak has about 42,000. It now has a node's verifier, which takes memory only as keys sign.

Neither was measured by itself, and [the faster engine](avx2.md) was in both runs. Afterwards, beside 12 s of the peak, no approval was left as the load ended. The first run's host was also more crowded.

From a backlog, a new executor paid 41,000 a second before and 33,000 after, the second under a profiler of call stacks and on a smaller backlog. Both include its start, when it verifies and pins 4,000 chains.
In that profile an approval took 168 µs.

| Work | µs |
|---|---:|
| Signatures | 77 |
| The loop, of which pins are still 3.6 | 19 |
| Saving its state | 16 |
| Making the program's line, of which 2.8 compared the same two epochs for each vote and is now gone | 15 |
| Receiving and decoding | 19 |
| Fetching and pinning chains | 8 |

## The nodes

This profile is of the peak at 0.7 with `--signers 200`. The profiler and a crowded host made the run fall behind, so only shares mean anything.

| Work that signers add | % of the nodes' CPU |
|---|---:|
| HTTP/2 and writes to clients, which are mostly notices but include the votes' | 7 |
| Posting notices to streams, and taking them out | 4 |
| Making pages of notices and outcomes | 3 |
| Encoding a notice for each node, decoding it there and encoding it again | 4 |
| Signing receipts | 5 |
| Collecting certificates' signatures | 3 |
| Handing pages to readers | 3 |

That is 29%, and checking votes' signatures is another 26%. **So the aim, half of 0.7.0's CPU, would be missed even if signers cost nothing.** Not built: passing notices between nodes already in protobuf, which would save about 3% and put the API's encoding into the shards.

## In turn with 0.7.0

On a quiet Zen 3 machine, the peak with `--signers 200` cost 0.7.0 295, 294 and 291 µs, and the optimised build of `78c85762` 241, 257 and 256. That is 1.14 to 1.22 times the decisions per core. No run missed a notice.
Certificates took 139, 73 and 70 ms at p99, the first with a late generator, against 26, 39 and 42. Beside 15 s of the peak, one executor had none of 747,781 approvals left as the load ended.

# Charging reads of the ledgers

**The problem.** A node answers some reads from its own copy of the ledgers, on the core's loop. Their cost lies in the size of a record, from 300 bytes to several megabytes, and neither the request nor the reply shows that size. Each price that was guessed from those two was wrong for some committee: see [Z56](bugs/z56-reads-of-a-founding-stopped-every-node.md).

**The options.** Only the last was built. The figures for the others are calculated.

| Option | Why not |
|---|---|
| Keep each committee's stamp in the ledger's directory | It cures one request, and changes a stored format. The next new read would again be free |
| Raise the server's price of a `founding` | The price of the largest genesis is 100 times that of a usual one, so honest mass foundings would crawl. Attestations cost nothing on the loop until a shard is down, which the server does not know |
| Put these reads among the pages as they were, which the report proposed | Credentials took turns by page, and one pause after each page held everyone. A megabyte costs a pause of 32 ms, so another tenant's attestation of 200 committees would have taken over 6 s beside a flood |
| Read on another thread | The loop is safe, but the threads and the memory are then unbounded, so it needs the same accounts. It is the next step if one record ever takes too long |
| Count what the store gives, and charge it to the reader's own line | Chosen |

**The design.** The witness's store counts the bytes of each record that it gives, and 1 KiB for finding it. A read is charged the difference in that count. So a new read is charged rightly without anyone having thought of it.

A line that has been charged rests until it has paid, at 32 KiB a millisecond, divided by the number of lines that wait. No other line waits for that debt. The rate is the 250 seats a millisecond that pages had. In the tester's runs, a genesis of 1,000 Ed25519 keys took up to a millisecond. It has 140 KB, so the rate is at most about a quarter of the loop. A step begins no read once it has spent 256 KiB.

A credential has three lines, for live epochs, for foundings and for pages. With one line, a payer's reads of a down shard would have waited behind its own auditor's lists, which they did not before. Most fleets have one credential.

Requests for the same committee in one round of the fleet are read once, and share the decoded epoch. Otherwise the 1,000 signers of one committee would have needed over 4 s to read it while its shard is down.

That was not enough for many payers, whose requests come in different rounds. [Y161](bugs/y161-paced-reads-fail-while-a-shard-is-down.md) added a fourth line, and a memory of answers by the ledger's head.

**What is left.** One read cannot be interrupted. The dearest is a page of a chain of the largest links: eight links, and the records that its skip list passes, which are read whole for their headers.

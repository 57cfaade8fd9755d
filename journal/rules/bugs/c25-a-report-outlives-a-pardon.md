# C25: after a restore, a report could outlive a pardon

**Found by** the simulator, in seed 170009876 at `06be4e2e`.

**How it showed.** A committee gave a pardon in epoch 7, and a restore took it back to epoch 5. A power cut interrupted the proof of the lost epochs, and proving was closed.
A member who still knew the lost epoch signed a report. One copy waited 2.8 s on a stalled link, and the client was told `unsettled`. Meanwhile the committee reached a new epoch 7, which pardoned that very key.
The copy then arrived and froze the committee, though the manual says that no report that was signed before a pardon counts after it.

**Cause.** A [report](../reports.md) named the last pardon by the number of its epoch, and a restore lets a number be used twice. So the old report had the same bytes as a new one.

**A wrong guess.** Every copy that the client sent had been answered two seconds before the freeze, so we feared that a refused report had been kept. A trace of the forwarded frames showed the stalled one.

## Options

Only the last was built.

| A report also signs | Fault |
|---|---|
| The shard's generation | It would not outlast a power cut in a file, and reports from both sides of one would not add up |
| The hash of the pardon's epoch, or of its keys | Members who repeat a lost pardon make the very same epoch. So do a drill and a real restore from one backup |
| The generation in which the pardon was proposed, which the pardon lists | The service could enforce it. But every client builds the epoch before it reads the proposal's terms, so each would need a new interface |
| A random number that the pardon lists, in place of the epoch's number | A proposer could choose that of an earlier pardon, and so revive old reports with no restore at all |
| **The hash of the pardon, which now has a random nonce** | The service cannot check that a nonce is random. A quorum that signs a lost pardon again, with its number, keys and nonce, gives that same pardon, as a proof would |

The service refuses a proposal that gives a pardon without a nonce. It checks that as the request enters, and not as it applies or proves an epoch.
So the pardons in the fixtures of format 6 keep their hashes, and the reports that follow them their bytes.

**No honest report is dropped in silence.** One that names a lost pardon is refused, as `wrong_epoch` until that number has come and as `stale` afterwards. No client signs it again unasked, since the new pardon may be of that very key.
A pardon that is proved keeps its hash, so reports in files count again once the lost epochs are back.

## Others of its kind

We read every field and map that holds an epoch's number, in the protocol and in the Rust programs around it.

| What | Why a number that repeats does no harm |
|---|---|
| Votes, proposals, orders and receipts | They sign an epoch's hash |
| A report in the ledger | It has only the number, but lies in the same ledger as the pardon, so both are lost together |
| Pins, a watch's memory, and an executor's holds and releases | Each keeps the hash beside the number |
| What a library's inbox has held back | Its pin in memory refuses the other chain |
| **A running signer's cache of epochs** | It did harm. After a restore and `committee forget`, a long-lived policy was shown the lost epoch, and its rejection was signed for that epoch, refused and not sent again. Approvals were safe, since each reads the live epoch. The cache now checks the hash |

## Tests

`reports::a_pardon_ends_the_reports_that_followed_one_which_a_restore_lost` has the schedule, also with two pardons that differ only in their nonces.
Chance had met it once in 100,000 seeds. The simulator's members now aim at it: they sign some reports for another pardon of the live one's number, which a restore or a race has lost.
The checker tells reports apart by the pardon's hash. With the planted bug `rules-report-outlives-a-lost-pardon`, 15 of the first 300 seeds fail.

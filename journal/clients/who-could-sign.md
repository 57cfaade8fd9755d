# Who could sign at a time

> Why `--at` is an upper bound.

`verify --at` and `committee show --at` gave the epoch that was live, and called that who could sign. A review found three times when a key signed and was not in the answer.

| Case | Why |
|---|---|
| A removed key cast the deciding vote a second after the time asked | A decision is judged by the epoch that it captured |
| After a restore | The backup lacks the later epochs. Once shown them it keeps their first times, although it served the old epoch in between |
| A date | It meant midnight, so a committee founded that morning was "no such committee" |

An auditor can live with a key too many, but not with one too few. So the answer is an upper bound, and each extra key has its reason.

| Option for removed keys | Verdict |
|---|---|
| List the decisions that were open then | No certificate says when its decision ended. Nothing proves an export whole, the retention drops decisions, and `show` would read a week of history |
| Print a general caveat | It names nobody |
| **Name each key of an earlier epoch until that epoch's longest life has passed** | Chosen. It needs only the chain, so both commands share it. By default a removed key is named for seven days |

**A restore.** Inside a gap of lost data the commands exit with 6. A proved link from later in that gap would show that no epoch is missing, but
[cannot be told](../storage/bugs/r2-gap-ends-before-the-old-fleet.md) from one of the restored fleet's own. The saved chain answers for those times.
Nothing records when a proof arrived. So the backup's keys are named until the restored fleet rotates that committee itself, after which it takes no proofs for it.
To record that time would change the link and its receipt, for a rare case that errs on the safe side. The history does not tell a restore from a
rebuilt shard, which loses no epoch, so both are treated alike. A bare chain lists no gaps, and `verify` says so.

**A date** covers its day in UTC: the epoch that was live at its end, and the other keys of that day. To refuse dates would have broken scripts, and the day is what people mean.

On the way I found that an undated link was taken to have run by its proposal's deadline. One that waits out a time lock can run later, so it now has no upper bound.

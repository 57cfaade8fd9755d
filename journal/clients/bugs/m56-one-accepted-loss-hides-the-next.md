# M56: to accept one loss hid the next

**Found by** a model that read which promises had been weakened for 0.8.0.

**How it showed.** Since [C15](../../rules/bugs/c15-a-loss-into-a-fast-spell.md), a loss has no start. So after one restore, every whole export and every `--at` for an earlier time needed `--allow-gaps`, for ever. A script with that option then exited with 0 after a second loss too.

**Cause.** The option could accept only all gaps or none.

| Option | Verdict |
|---|---|
| Give a loss its start back | No. The lost part may have set the shard's time back and dated its items anywhere, and C15's file has the twin in which nothing shows that |
| Name the loss by its end | That end moves later by the time that the shard fails to count |
| **Accept the losses that had ended by a given time** | Chosen. An end that moves can only cause a refusal |

**Fix.** `--allow-gaps=TIME` does that, for `audit export`, `committee show --at` and `verify --at`. Each refusal now advises this form, with a time one minute past the loss's end. A series of exports with `--after` never needed the option twice.

**Cost.** After outages of over a minute, the advised time is refused again and must be raised. The bare option keeps its meaning, for the scripts of 0.8.0.

**Test.** `audits::to_accept_one_loss_hides_no_later_one` restores twice. A planted bug ignores the time.

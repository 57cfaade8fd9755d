# A loss stands as a report

> After a restore, the service refuses each committee's next thaw until a quorum signs a pardon of `lost`.

## The problem

A restore forgets the [reports](reports.md) that its backup lacks. Release 0.7.0's command line refused a thaw after any loss. When that check moved into the service, this case became a warning,
which only the new command line printed. Python, the bare API and `--yes` in a script thawed, and the thief was paid. The [outside check](../testing/thief-from-outside.md) showed it on real processes.

The same held for a committee from before 0.8.0. Its unfinished revocations are only in the archive, and a loss or the retention may have taken them.

## Options

| Option | Fault |
|---|---|
| Refuse in each client again | That is what failed in 0.7.0: one client forgot it |
| Demand any rotation since the restore, as the hold on references does | A freeze is a rotation, so the first step of an incident would lift the bar. Under a time lock a drill doubles the wait |
| Let a thaw pass that revokes some key | A second key may have been reported |
| Let the order that closes proving lift it | The fleet's operators do not know a tenant's stolen keys |
| File a report in each committee | A record on every node for each committee, and a report needs a reporter, whose revocation would settle it |
| **List the committees in doubt, and demand the pardon of a reserved fingerprint** | A client of 0.7.0 cannot give that pardon, or read the chain after it |

The pardon is in the signed epoch, so every signer's review shows it, and so does an audit. It needed no new field or message: the fingerprint of zeros fits wherever a pardon or a refusal names a key.
No revocation covers it, not even a full list. A nonce can accuse it, which only bars a thaw.

## When a committee is in doubt

| Event | Committees |
|---|---|
| The shard is restored, and has yet to log that proving is closed | All. A leader can learn of the order before its log does |
| Proving closes | All that exist then, so also those that a proof or a repeated genesis brought. A salvage closes it again, and so lists them again |
| An elder's inquiry ends in a history that is not whole | That elder. The time of the inquiry counts, not that of the upgrade, since the retention goes on between them |

The fleet committee is exempt, since it holds no approvals and may need a thaw to end the hold. A lost shard of a running fleet brings no doubt to a new committee, since the witnesses keep its reports.

## What it does not cover

A restore that loses the freeze itself leaves nothing to thaw. Only a [proof](../../docs/backup.md#proving-a-later-epoch) brings that back. A whole fleet that goes back to old disks cannot tell that from a power cut.
An elder's doubt is coarse: any drop by the retention counts, even one of another committee's items. That costs one flag, once.

## What checks it

`after_a_restore_no_client_thaws_until_the_lost_reports_are_pardoned` checks the rule, and two tests of the command line that 0.7.0 had are back. The simulator's clients give the pardon after a restore, or leave it out.
Its checker allows the refusal only after one, but does not demand it.

# No key leaves in a freeze without being revoked

> Payers always hold for a key that left in a freeze, and level 8 refuses such a rotation. `--routine` is gone (T1).

## The problem

Release 0.3.0 stopped a thief by a freeze, a removal and a thaw, and had no mark for a stolen key. So payers took a key that left in a freeze for stolen, but only until the committee had revoked some key and so shown that it could. After that, the same three rotations paid the thief. The service's own clearance said `clear` in every case, so the console and `decision wait` disagreed. And `--routine` let a person say that the key was honest, though nothing signed recorded that word, and payers held for it all the same.

## Options

| Option | Verdict |
|---|---|
| Hold for every removal, unless the rotation says that it is routine | It changes the default of every ordinary rotation, and T1's own test passes `--routine` |
| Record a hold in the service for such a key | It would hold all of the committee's approvals, and need a pardon after each honest departure |
| Only drop the exception in the clients | Two lines, and T1's test passed. But the service would go on saying `clear` |
| **Drop the exception, and refuse the rotation from level 8** | Chosen. The service's clearance is then right for every new chain |

The two lines alone had a fault. The exception also covered the key that the same step revokes, so without it an approval that stood without the thief's vote would have been held for good. The rule now leaves that key out.

A member who only loses the vote or the right to open counts as leaving, as in the payers' rule. A guardian does not, since no approval rests on one, so clients no longer ask about guardians.

## What it costs

An honest key is replaced after the thaw, which the manual already advised. If the members of a frozen committee have lost their keys, the guardians' recovery must revoke those, so what they had approved and nobody has paid must be opened again. Approvals of keys that left under `--routine` after some revocation were clear in 0.9.0, and now read as held.

The load generator, the simulator and the independent check all swapped members in a freeze. They now freeze and thaw with the same members, or revoke those who leave.

## What has no fix

A key that left *before* the freeze. Carol retires and her last approval is her own, or a thief made it and nobody knows. The members sign the same rotations in both, so every payer sees the same chain. `key revoke` works on a key that has left, once somebody does know.

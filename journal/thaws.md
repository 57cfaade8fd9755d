# A thaw waits for a revocation

## The problem

Two people played the guide's bad days from the manual alone. Each paid a thief by a thaw under a time lock.

- The thaw was approved a second before the revocation. It executed first, and made the revocation stale.
- The fleet restarted while the revocation waited, which cancelled it. `rotation list` then said `no proposals`, and the thaw gave no warning.

## Options

| Option | Why not |
|---|---|
| A warning in the review | `--yes` passes it, and `key revoke` already gave one in the first case |
| The service refuses the thaw | One stolen key could keep a committee frozen by proposing to revoke the others. It also changes the rules of rotation |
| The command line refuses while a revocation is open | Misses the restart, and a revocation that any rival made stale |
| **The same, and for one made during the freeze that ended without anyone deciding against it** | Chosen |

The check runs when a thaw is proposed, approved or submitted from a file. It reads the history since the freeze, which is short because no decision opens then.
It also reads what opened in the minutes before, since the history is ordered by `submit_by_ms`.

A proposal by a key that is revoked is ignored, or a thief's parting shots would block every thaw. `--thaw-anyway` is for the rest: a revocation that was a mistake cannot be withdrawn once it has ended.

## What is left

- A thaw that was approved before anyone proposed the revocation still executes. `key revoke` names it and exits with 10, and the members must veto it.
- A revocation that was proposed long before the freeze, and was made stale by it, is not seen. Nor is one that a restore lost.
- The libraries and release 0.3.0 do not check.

## The pin

`verify --approved` judges by the newest epoch known on the machine, and the deciding vote did not advance the pin. So it passed a stolen approval where the key had just been revoked.
A rotation that executes and changes what is held is now followed by a verified read. To pin the proposed epoch unread would save a round trip, but take `executed` on the server's word.

# A thaw waits for a revocation

> Why a thaw waits for a revocation, and why the command line checks that.

Since 0.8.0 [the service](reports.md) checks this, and the design below is deleted.

## The problem

Two testers, both models, played the guide's bad days from the manual alone. Each paid a thief by a thaw under a time lock.

- The thaw was approved a second before the revocation. It executed first, and made the revocation stale.
- The fleet restarted while the revocation waited, which cancelled it. `rotation list` then said `no proposals`, and the thaw gave no warning.

## Options

| Option | Why not |
|---|---|
| A warning in the review | `--yes` passes it, and `key revoke` already gave one in the first case |
| The service refuses the thaw | One stolen key could keep a committee frozen by proposing to revoke the others. It also changes the rules of rotation |
| Every thaw needs a flag | It would be passed by habit, and would say nothing on the day that a revocation is unfinished |
| The command line refuses while a revocation is open | Misses the restart, and a revocation that any rival made stale |
| **The same, and for one that ended without anyone deciding against it** | Chosen |

The check runs when a thaw is proposed, approved or submitted from a file, and again as an approval is sent. It reads the history since the last thaw, and refuses if [part of that is missing](../clients/bugs/p15-a-gap-before-the-freeze.md).

A thief's parting shots bar a thaw too, until `--ignore-proposer` names his revoked key: [the chain cannot tell him from an honest leaver](../clients/bugs/p46-a-replaced-key-cancels-its-revocation.md). `--thaw-anyway` is for the rest: a revocation that was a mistake cannot be withdrawn once it has ended.

## A freeze that names its key

Under a time lock a freeze may change nothing else, and some committees cannot drop a key at all. So the freeze's epoch cannot say which key it is for.

| Where to say it | Fault |
|---|---|
| A second proposal, which would revoke the key | Two writes, of which either can fail, wait or be lost alone. It must be valid, so none exists for an only voter. [P5](../clients/bugs/p5-a-thaw-passes-a-bare-freeze.md) has the ways in which it broke |
| A list of accused keys in the epoch | Clients of 0.3.0 could no longer read the committee, and every verifier would need a new rule for what does not wait. A frozen committee could not add to it at once, or a majority could keep making a recovery stale. So the history must still be read |
| A new field of the proposal | The same for old clients, since a chain holds its proposals |
| **The proposal's nonce** | The service does not enforce it, as with every option above |

The nonce is signed, approvals bind it through the id, and the chain keeps it past the retention and through a restore. The freeze and its accusation are one request, so neither exists without the other.
Eight bytes of a key's hash are enough: a collision can only bar a thaw.

## What is left

- A thaw that was approved before anyone proposed the revocation still executes. `key revoke` names it and exits with 10, and the members must veto it.
- The libraries and release 0.3.0 do not check, and the console does not show an accusation.

## The pin

`verify --approved` judges by the newest epoch known on the machine, and the deciding vote did not advance the pin. So it passed a stolen approval where the key had just been revoked.
A rotation that executes and changes what is held is now followed by a verified read. To pin the proposed epoch unread would save a round trip, but take `executed` on the server's word.

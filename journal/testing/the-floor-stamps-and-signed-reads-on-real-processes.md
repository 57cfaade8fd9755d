# The floor, stamps and signed reads on real processes

> A model that wrote none of these tried to break them from the manual, with the command line, release 0.9.0 and a relay of its own. It found no loss and no wrong payment, and two smaller faults.

All runs were on one busy machine, at about `bc9901d4`, before holds were recorded in the ledger.

## The floor

The fleet at level 6 was five nodes of 0.9.0, founded with lists of peers that name no level.

| Tried | Result |
|---|---|
| The new binary on data of level 6, also with `--accept-empty` and two `--give-up` options | Refused, and the error names the migration |
| Two wiped nodes on the new binary for ten seconds, one with no list. Then back to 0.9.0 | Every node stayed at level 6 |
| The same two after the new binary's `--accept-empty`, first alone and then beside the fleet | The same |
| `cluster grow` with the new binary, and then 0.9.0 on that node | The same. The growth waits with `node 5 does not report`, which does not name the cause |
| `cluster migrate` beside running nodes, and without `--yes` | The first is refused. The second changes no file |
| `cluster migrate` of three nodes, killed 30 times, in seven different states | Running it again succeeded each time, the fleet started, and an earlier approval was there |
| A disk of level 6 put back into a fleet at level 8 | Refused. After its migration it counted as empty, and caught up |
| 0.9.0, then this release, then 0.9.0 with a stamped committee, and forward to level 8 | The old release decided and rotated in that committee |

My first 30 kills of the migration all came after it had finished, and proved nothing. The second set waits for a node's first write.

## Stamps and references

A founding was saved as a signed file and submitted, a key was revoked, and the file was submitted again after each of these. It was refused each time:

- a snapshot from the same generation was put back, also with clocks 25 s slow;
- every disk was wiped, with or without the lists of peers. Without them the fleet is at level 7, and also refused a founding by 0.9.0;
- two disks of three were wiped, and the third went back;
- a backup was restored, before and after proving closed.

A wiped fleet that is started with 0.9.0 takes the founding again, as that release always did.
An open with no reference is refused, also with `--out` or `QUORATE_NO_REFERENCE=0`. Forty opens with references were killed within 90 ms and repeated, and the export had each reference once.

## Signed reads and lists

A relay recorded a payer's gRPC replies, the committee froze, and the relay repeated them. As a control, `decision wait` of 0.9.0 then exited with 0. This release's `decision wait`, `verify --approved` and executor exited with 6, and nothing was paid.
Those runs ended on a reply of the wrong kind or on silence, so they do not show which check would refuse a well-placed old attestation. `users/attestations.rs` tests that. With replies delayed by 1.3 s, none of the three paid.

I changed an export of five approvals in 281 ways. Those were every cut of up to three lines, with the count of lines mended, lists from an earlier export or another committee, edited lists, and an early file with a later end.
Three verified. They had lost only a proposal's record or an empty last page, so every decision was still there.
In an earlier try, ten verified and some lacked approvals. That was my mistake: an open decision had ended the claimed period before those approvals.

## Past the bounds

The executions and tests of a rollback to after a founding, and of a check with no network, hold.
Those of a payer that fails show that a retry cannot be avoided. They do not show that a hidden child on the same machine must outlive the executor, which was the first form of C7. A cgroup would end such a child, and the promises say so.

## Found

- `quorate disk inspect` advised starting a node whose data needs the migration. It now fails with the start's own error.
- A committee that was founded on a restored fleet at level 8 was held, although the changelog said that it needs no pardon. The change that records holds had yet to land. With it, the same steps gave a clear approval.

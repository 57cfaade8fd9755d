# Plans: thousands of committees, and one signature from each person

> `quorate plan` compares a list with the live epochs. Its file holds one signature for each person, over a tree of that person's own part, and `submit` makes the paths.

## The problem

In a trial of 0.7.0, founding 200 vaults took 1,400 commands, and pinning them 200 more. A departure took each person 200 to 400 signatures, which nobody can give by touching a key. A thaw took 600 commands.
The protocol now takes a signature over the root of a Merkle tree in place of each act of governance. This entry is about the commands on top of that.

## The choices

| Question | Choice | What lost, and why |
|---|---|---|
| What the user writes | The committees as they should be | A list of changes cannot be run twice. With the state, the cure for a stale vault is to run `plan` again |
| Whose tree | Each key's own, over the steps in which it has a say | Under one shared root, everybody would sign for committees that they were not shown, or read all 4,000 |
| What the file holds | The steps once, and one signature for each key | The existing file of items has a signature in each. With paths, 72,000 seats would add about 55 MB of hex, and every `sign` would verify them all |
| Merging copies | Their steps are compared as text, and parsed only if that differs | 200 copies would mean hashing 800,000 epochs |
| Where the logic lives | `client-core`, which has no I/O | A passkey signs only in a browser, which could not use code in the command line |
| The list's entries | The same layout as `--file`, whose parser moved to the library | A second format would need every setting twice |

## The proposer is chosen beforehand

An approval signs a proposal's id, and that covers the proposer. So the plan must name one for each committee, who must then sign. It takes the first listed voter who stays, and `--away` passes over people who cannot.

We designed the alternative, and did not build it: everybody approves one proposal for each possible proposer, so that any quorum will do. It multiplies the leaves by up to 16. Worse, whoever holds the file could answer a veto by enacting the same change under the next proposer, and a second `submit` could do that by accident.

## A review that can be read

Committees are grouped by their whole list of changes, and the largest group comes first, so the exceptions stand just above the question. Two things would have split one departure into hundreds of groups:

- A changed rule was shown whole, with all its other members. It is now shown as `-carol, +erin in clause 2` if only people move.
- A default threshold moves with each committee's size. It is left out if it was the default before and is so afterwards.

Foundings with random members are all unlike. So their review lists each key once, and groups by the settings that are not defaults. A committee in which one key can approve or rotate alone always lands in a group of its own kind.

## On the page

The page takes the file from the person's own device, and gives back a signed copy. Keeping plans on its server would save those two steps, but that server stores nothing and has no token. The page refuses to rotate a committee that it has no pin of, or to found another under a pinned name.

## What it does not replace

`key replace` stays. With `--revoke` it races a thief, whose proposals can make any plan stale, and it needs no list. Without that flag it is about 20 lines, and a command of 0.7.0's manual.

## How long it takes

`crates/client/examples/plans.rs` has 200 people in 4,000 vaults of 5 to 31 seats, on five local nodes. It verifies the chains afterwards. In each rotation it makes one vault stale, which fails alone, and sends one altered path, which is refused.

These are the seconds of three runs. Other work kept the machine's 32 cores at a load near 100, so take them as upper bounds.

| Step | Vaults | File | `plan` | The slowest `sign` | `submit` |
|---|---:|---:|---|---|---|
| Founding | 4,000 | 10 MB | 1.3, 0.7, 0.9 | 5.5, 6.3, 8.9 | 5.3, 4.2, 10.1 |
| One person is replaced | 307 to 349 | 2 MB | 1.0, 0.6, 2.1 | 0.5, 0.4, 0.9 | 0.9, 0.5, 2.3 |
| The opener of all is replaced | 4,000 | 22 MB | 1.4, 1.4, 3.2 | 4.1, 2.8, 10.9 | 15.2, 7.2, 20.2 |

Pinning all 4,000 took 6.2, 5.2 and 7.1 seconds.

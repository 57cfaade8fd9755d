# A base with no state

**The problem.** A log's base is the one checkpoint that cannot be computed again, and a peer has it only by luck. [Z30](bugs/z30-a-damaged-base-dropped-the-archive.md) showed what it cost to replace it by copying the history again. Nothing but a replay reads its state.

| Option | Why not |
|---|---|
| Move the base to the next checkpoint, and keep the runs. This was the report's cure | It still drops sound entries on a peer's word. With a retention that was raised to for ever, those are all of them |
| Copy again only if every other replica is whole and sound | Two damaged nodes then wait for each other for ever. And one lost disk during the copy leaves a single copy |
| Wait for the next trim | That is ten hours under a window of a week, five months under seven years, or never. Meanwhile no refill or backup can finish from that node |
| Adopt a peer's base | It takes two new paths, for a peer whose base is older and for one whose base is newer |
| Replace the file by an empty one | Chosen |

None of the losers was built. A hollow base needs no new kind of file, and a refill copies it like any other. It can also stand at any entry, so a damaged entry that has expired no longer takes live ones up to the next checkpoint with it. For that, a lender now says how far its log has expired. The number has the bytes of the old flag below level 9.

**Wrong guesses.**

- The first version had the asker tell expired entries from shelved ones, by its own list of packs. But a follower that is full hears no leader, so its list may be stale, and it would have dropped live runs. The lender's list always covers what the lender has shelved, so the lender now decides.
- A second model, reading the design, found that a lagging asker could drop runs that its own state had not forgotten, or entries that its only checkpoint needs. So it must be current and have a leader, and its newest checkpoint must not need them. If it knows of no retention, it keeps its runs, and sets the store aside.
- The store first treated every empty checkpoint as hollow. Its own tests store empty states, rightly, so only a replay draws that conclusion now.

**Cost.** With no retention, a log with a hollow base keeps one more checkpoint, so that a replay has somewhere to start. The archive files before that one depend on peers or on the shelf. Refills can spread a hollow base to every replica.

## An archive that no peer would lend

A model that read this design saw that a damaged archive could stay unrepaired if every base is hollow. The simulator showed it: one node's oldest file was damaged, and its four peers had sound copies.

**Cause.** A lender whose log begins later than the asker's could not tell from its catalog whether its oldest file reaches back far enough, and said that it had nothing. A replay used to make up for that.

**Fix.** It now reads where its oldest part begins. That costs one read of a directory for such a loan. `an_archive_is_repaired_although_every_base_is_hollow` failed before.

**What is left.** Records before a hollow base's first checkpoint cannot be computed again. So they stay damaged if every copy is, or if every peer has let them expire and the retention has since been lifted. `--give-up-history` ends the wait.

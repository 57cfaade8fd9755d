# F1: No node could read a checkpoint of commit 1b36d3dd

**Found by** a model tester, which did not write the code.

**How it showed.** After the upgrade every node exited, and no backup of that commit verified or restored.

**Cause.** Later fixes changed format 4 as if it had never been released. They replaced one field of a checkpoint, added two commands, and changed what a replayed salvage does.

**Fix.** Format 4 has its layout and its rules back, and those changes are format 5. Its first entry turns the place of format 4's last salvage into a hold on just the committees that were held.
The data directory has version 5, so that commit refuses it. It also refuses a new backup, and an executor's state with a record that it does not know.

We read every change since that commit for stored or signed bytes:

| Changed | What that commit wrote |
|---|---|
| An order may name a restore | Has the same bytes and signatures. Replicas do not check the id |
| Marks in a segment's head and seal | Has none, and reads as before |
| `stand-ins.json`, an executor's holds and releases | Lacks the new fields, whose defaults are the old meaning |
| A plan spreads by zone | Is the same stored plan. Shards may move |
| The note of an unsettled open has a longer name | Still barred a second open, but `submit` no longer removed it. It now does |
| Pins | Keep their meaning. So a genesis that its `submit` only [passed on](../../clients/bugs/p4-a-relayed-genesis-is-paid.md) stays chosen: nothing tells it from one that was founded there |

**Tests.** `formats` now runs on `v4-fleet` and `v4-restored`, which that commit made. A replica that replays its log must reach the state of one that loads its checkpoint.
`references_stay_held_for_just_those_committees_that_version_4_held` checks the hold. The fixtures were made with the fix, so only the tester's script was seen to fail without it. It now passes.

**Cost.** A checkpoint keeps one field that only the upgrade reads.

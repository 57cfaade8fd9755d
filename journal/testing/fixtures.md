# Holding later versions to what 0.1.0 stored

> Data that each release wrote is kept, and must open whole.

**Decision:** before any format changed, 0.1.0 wrote a second fixture: a fleet with a history, driven in one thread on real disks
and a clock of its own. It is `crates/quorate/tests/fixtures/v1-fleet/`.

## The problem

The first fixture is one node with one open segment. A change could have broken sealed segments, full archive files, base
checkpoints or the replay of old entries, and passed. One node also cannot show the likeliest fault of an upgrade: a replica that
loads an old checkpoint and one that replays old entries must reach the same bytes, or one of them stops.

## Options

| Option | Verdict |
|---|---|
| Real processes, as for the first fixture | A sealed segment takes 32,768 entries, a full archive file 256 checkpoints 30 s apart, and a trim needs the retention to pass. Not tried |
| Build 0.1.0 in CI and write the data afresh | A second cold build on every run, and a fixture that changes with the toolchain. Not tried |
| **The released `Replica`, with small segments and a clock that jumps** | 5 s to make. One constant had to change, the witnesses' segment size |

The files are 4 MB. An early draft packed to 1.35 MB with gzip; xz finds the copies across nodes, and packs the final one to 0.6 MB.

## What took care

- With a retention, an archive file ends at each kept checkpoint, so it never fills. A retention of 16 days keeps checkpoints a day
  apart, and the 256 runs are written within minutes.
- The first draft trimmed a log but deleted no segment, because other shards had entries in each. Three payloads of 70 kB gave one
  shard segments of its own.
- A proposal that is pending in the last checkpoint goes stale if its committee rotates afterwards, so those lie in committees of their own.
- Answers are compared as JSON, and the new answer need only contain the old, so a later version may add fields.

The ledger's digest hashes a record's stored bytes, so reordering a field of an epoch would make every node see a fork.
`vectors/ledger.json` was written by a separate encoder in Python, and the Rust code of 0.1.0 agreed with it.

## Version 2

The program that made the first fleet was a file that no build compiled, so it went stale. It is now the example `fleet_fixture`,
and made `v2-fleet` with the same story plus safeguards, the new orders and the feed. The same tests run on both fleets. Retention now counts time
that a shard has run, so a clock that jumps by days cannot trim it: the fleet orders a retention of 20 s, and then one of 16 days.

## Version 5

`v5-fleet` is the same story, told by release 0.5.0. `v5-restored` has what only a restore stores: a hold in a checkpoint, orders that name the restore, and an executor that has paid and was rewound.
No fixture holds a lost history.
`v5-floor` has what release 0.6.0 was the first to store: `owner.copy`, an executor's state of format 6, and an invited alarm that a watch owes.

## Version 6

The old story could not be told again, since a node now refuses a rebuild that leaves out a surviving replica. In `v6-fleet` the rebuilds resume the survivor's log, so two more decisions stay open.
It adds a drained and revived node, and committees with rules, a passkey, a wallet, signatures from batches, reports, a pardon and a barred thaw. One of each kind is archived, and one lies only in the log.
They are recorded apart from the others, whose tests open decisions with no rule. Making the fleet took 15 s of CPU, and 3.5 minutes of syncs on a busy disk.

`v6-users` has the files outside the nodes, and `v6-restored` a restored node. Not in any fixture of version 6: a rebuild with no survivor, a timeline that was set aside, and a queue of webhooks.

Each fleet of versions 1 to 5 has 8 open decisions and 8 open proposals, and from version 2 on, one more that waits. `v5-open` has all three as 0.7.0 left them.

## Version 7

`v7-fleet`, `v7-users` and `v7-restored` tell the same stories. The fleet adds approvals that are held by a vetoed revocation, and by the removal of a reported key.
Our first fleet was at level 6 by mistake, since a bare core begins at the oldest level. Only the test of those holds showed that. The example now orders the newest level first.
Not in any fixture of version 7: an abandoned timeline, a checkpoint that was taken while proving was open, and a log that changes its level in the middle of its items.

## Version 9

`v9-fleet` and `v9-users` tell the stories of version 8. The fleet adds retries that met a withdrawal, in memory and in the archive, and the gate has its key as a member in its token.
Not in any fixture of version 9: a log that begins after a checkpoint with no state, a gate's record that has replaced a lost one, and an export with a failed transfer.

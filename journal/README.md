# Journal

Each file records a design decision: the problem, the options with their numbers, and the wrong guesses. A file tells of the time when it was written.
The [docs](../docs) describe the product as it is.

## The rules of a committee

- [rotation-rules](rotation-rules.md): A rotation needs the old members and the new, and a decision keeps the epoch in which it opened.
- [time-locks](time-locks.md): Locks, vetoes and recovery, on a clock that runs only while the shard answers.
- [alarms](alarms.md): A wait that begins is an alarm, in a list of its own.
- [standing-alarms](standing-alarms.md): Alarms outlast cursors and redirects, and `key revoke` says what it left undone.
- [revocation](revocation.md): Every epoch lists all revoked keys, and old clients cannot pay past one.
- [thaws](thaws.md): Why a thaw waits for a revocation, and why the command line checks that.
- [forged-votes](forged-votes.md): A true signature behind a forged one.
- [references](references.md): A caller's own id is kept unique by sorted tables that are derived from the archive.
- [time-and-retention](time-and-retention.md): A quorum's time ends things, and the leader decides what history has aged out.

## Consensus and rollbacks

- [consensus-library](consensus-library.md): Our own Raft, for the sake of the restart protocol.
- [restart-protocol](restart-protocol.md): Every start is unsure, until a marker or a unanimous election.
- [long-dead](long-dead.md): That election waits for every member that is not written off.
- [tails](tails.md): A second round of syncs lets a winner drop a cut-off leader's tail.
- [restored-memory](restored-memory.md): Numbered frames expose a machine that was put back with its memory.
- [rollbacks](rollbacks.md): How an id keeps one outcome though disks roll back.
- [twins](twins.md): A caveat stays only if a promise demands the same answer in a twin schedule.

## The fleet

- [witnesses](witnesses.md): Each shard has one hash-chained ledger, held by a majority of all nodes.
- [sweep](sweep.md): A sweep ends on a sure majority, or on every node that is not written off.
- [one-proof](one-proof.md): One poll proves that nobody has more, for sweeps, reads, orders and rebuilds.
- [ways-back](ways-back.md): A frozen fleet committee, and a node that knows nobody.
- [cut-links](cut-links.md): Cuts are gone round, and no leader moves.
- [relay](relay.md): Waves and questions travel over a hypercube.
- [placement](placement.md): Every node computes the plan, and each shard carries out its part.
- [failure-detection](failure-detection.md): A node is judged by all its frames, and only while they are dense.
- [readiness](readiness.md): A node is ready once it is sure of every shard that is placed on it.
- [refill](refill.md): A wiped replica votes before it has copied the history.
- [last-copy](last-copy.md): A dead replica stays until its successor has the history.

## Storage and backups

- [log](log.md): Our own log, with one sync for all shards and one manifest.
- [archive](archive.md): Ended decisions go to sorted runs that point into the log.
- [shard-state](shard-state.md): Entries hold effects, decisions live in an arena, and a checkpoint makes no pause.
- [closed-shard](closed-shard.md): A shard is a closed machine that borrows nothing from its node.
- [reading-off-the-loop](reading-off-the-loop.md): Cold reads go to another thread, with a snapshot.
- [stored-layouts](stored-layouts.md): Stored layouts are frozen apart from the types in memory.
- [repair](repair.md): Damage is mended in place, from a peer's copy.
- [silence](silence.md): A node whose ledger does not load is down, and nothing is cut because others lack it.
- [parts](parts.md): The archive reads the same after a repair or a copy.
- [holes](holes.md): Entries and outcomes with no good copy.
- [end-of-a-term](end-of-a-term.md): How a lost segment that ended with its term is proved, and when a retention cannot explain a hole.
- [full-disks](full-disks.md): A node keeps enough room to record what frees its disk.
- [backup](backup.md): A backup copies a few nodes' files, and a restore is a declared power cut.
- [backup-floor](backup-floor.md): What a backup must hold, and who gets a shard back.
- [proving](proving.md): A restored fleet takes a later epoch only if it could have happened.

## Serving clients

- [api](api.md): Signatures are checked from a queue, where an overload can be seen and shed.
- [fronts](fronts.md): A fixed few threads own the connections, and rest between beats.
- [overload](overload.md): Opens are paced by the votes that they will cause.
- [dawdlers](dawdlers.md): Whoever has held a resource idle for longest gives way.
- [isolation](isolation.md): Memory, disk and work are charged to whoever caused them.
- [charging-bytes](charging-bytes.md): A connection's buffers, lists and time are charged before decoding.
- [turns](turns.md): A shard's turns go by credential, then committee, then member.
- [event-ids](event-ids.md): Short ids that survive failures.
- [streams](streams.md): Each node subscribes at the shards' leaders, and fans out to its own streams.

## Clients and the command line

- [command-line](command-line.md): It recomputes what it signs, and believes the server only about what is pending.
- [what-a-signer-sees](what-a-signer-sees.md): True statements that misled a signer or a script, and what replaced them.
- [trust](trust.md): Which nodes' receipts count, as the roster changes.
- [refusals](refusals.md): A refusal that can clear is held back while a copy of the request is unanswered.
- [new-values](new-values.md): A client is lenient about what it is told, and strict about what it signs.
- [watch-recovery](watch-recovery.md): A watch outlives its cursor by remembering the open ids and a time.
- [bookmarks](bookmarks.md): A bookmark names its network, shard and scope, and has a checksum.
- [executor](executor.md): Each committee has its own queue, which can wait while the others go on.
- [executor-machine](executor-machine.md): One machine with no I/O starts each payment after a fresh read.
- [fresh-epochs](fresh-epochs.md): A signer makes one read for many approvals.
- [who-could-sign](who-could-sign.md): Why `--at` is an upper bound.
- [pasted-text](pasted-text.md): References and durations as people paste them.
- [console](console.md): A key's page reads its whole inbox, and only new alarms stick.
- [python-long-chains](python-long-chains.md): How the Python client verifies a chain of 10,000 epochs.

## Speed

- [roofline](roofline.md): What a decision must cost, the product beside that, and stalls beside a starved or paused node.
- [small-costs](small-costs.md): Local changes gain 1% of the loop at most. The profile from which a redesign should start.
- [ticks](ticks.md): Waking the loop on a clock saved at most 8%, for too long a wait.
- [verifier](verifier.md): Our own Ed25519 verifier, with a table for each key.
- [batching](batching.md): Busy nodes seal their batches on one beat.
- [node-threads](node-threads.md): A node's threads, connections and memory, before it had fronts.
- [loop-cost](loop-cost.md): What a beat costs the loop, and why that was not halved.
- [stream-cost](stream-cost.md): What streams and certificates cost, and what was cut.
- [witness-cost](witness-cost.md): The price of witnessing a rotation before it is reported.
- [rival-storms](rival-storms.md): What makes a storm of rival proposals dear, and what was cut.
- [crowding](crowding.md): A node that waits for a core gets larger batches and fewer shards.
- [ceiling](ceiling.md): What limits five large machines: the loop, and then the wire.
- [scale](scale.md): What was tried on 3,000 nodes, and which aims are missed.
- [measurements](measurements.md): Every run behind the published figures.
- [first-working](first-working.md): The version against which later ones are measured.

## Checking

- [simulator](simulator.md): The shipped code runs under seeded faults, and what that found.
- [simulator-plots](simulator-plots.md): Plots line up the faults that chance does not.
- [aimed-draws](aimed-draws.md): Growth, moves, last copies and lost segments, drawn by the seeds.
- [open-seeds](open-seeds.md): The cause of each rare seed that failed.
- [rollback-model](rollback-model.md): The rollback protocol has a model that was written apart from the code.
- [hostile-rounds](hostile-rounds.md): Schedules aimed at restarts and moves, two mechanisms at a time.
- [hostile-rounds-history](hostile-rounds-history.md): The same for retention, locks, the feed, restores and references.
- [checker](checker.md): Each answer under load is held between two bounds, with no search.
- [generator](generator.md): Many lanes of the load share one committee by reading its chain.
- [checking-r-and-f-from-outside](checking-r-and-f-from-outside.md): Allowances come from what the check did, never from what the service says.
- [checking-references-from-outside](checking-references-from-outside.md): The outside check's rules for references, holds and alarms.
- [checking-s-from-outside](checking-s-from-outside.md): How a clearance is bounded from outside, and a late watch that had never begun.
- [fixtures](fixtures.md): Data that each release wrote is kept, and must open whole.
- [fuzzing](fuzzing.md): What the fuzzers found.
- [test-suite](test-suite.md): How the suite stays quick and steady on two cores.
- [advisories](advisories.md): The dependencies of 0.1.0, checked against known advisories.

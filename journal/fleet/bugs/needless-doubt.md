# Refusals that waited ten seconds for no reason

**Found by** the [drills](../drills.md). Losing a zone, or growing the fleet, gave waits of 10 to 14 s and a few opens that ended as `too_late`, while no shard stood still.

**The trace.** We raised the rotations to 1,500 a minute, and had the client print why each request first became `unsettled`. All 96 were opens whose signer a rotation had just removed.
`not_an_opener` can clear, so [it is held back](../../clients/refusals.md) while a copy of the open is in doubt, until the open is too late. We had guessed that those copies were lost with the zone. That was true of two.
In 89 cases the node had raised the doubt at the client's first attempt, and one of those came with no fault at all.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A row of a sheaf that must wait for the witnesses is sent again by itself. It was marked as in doubt if it had been logged, even if a rotation had come first and it was skipped | Only a row that took effect is in doubt | `an_open_that_a_rotation_overtakes_is_refused_with_no_doubt` |
| A move that takes a shard off its leader ends with the gate shut, and that leader then resigns. It failed every request at the gate as `waiting_for_witnesses`, which put each write in doubt | The gate keeps the requests, and gives them back for the next leader. A refused one is not in doubt | `no_request_waits_a_second_while_the_fleet_shrinks`, and its twin for growth |

The second showed in the simulator, when we asked every shard by way of every node ten times a second. Nodes that stayed turned requests away in 14 of 60 growths and in most shrinkings. They now do in none.

**A wrong guess.** We first had the leader hand over to a new voter before the move's last step, unless the roster was still unsettled. That changed not one of the seeds that we compared, so it was not kept.

**What is left.** An open whose copy really went to a leader that died or resigned, and whose signer is removed before the retry, still stays `unsettled` until its `submit_by_ms`. Promise R demands that, since the key could be seated again.
Ending it sooner would take a log entry that bars the id, and a refusal that every client knows to be final. It would only tell a removed key sooner that it was refused, so it is not built.

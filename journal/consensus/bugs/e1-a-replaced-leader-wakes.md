# E1: a leader from an earlier life of the log wakes

**Found by** a tester (a model), on the programs of 0.8.0. The same fix closes the open part of [C26](c26-a-forgotten-voter-wins.md).

**How it showed.** A leader's machine was suspended, and its shard replaced it. The shard then lost every disk, took its epochs from the witnesses, and removed a member.
The old leader woke, and answered a read with the epoch in which that member still sat. Its former followers set their logs aside, and three approvals read `interrupted`. The faults were all within the bounds of P1.

**Cause.** Sureness was a bare flag. A group that begins again counts its terms from one, so the old leader's term was the higher, and Raft follows any higher term.
Each follower echoed its round as a sure replica, and then found its own commits contradicted. C14 and C26 had each patched one message of this kind.

## Options

| Option | Verdict |
|---|---|
| Compare beginnings before a log is set aside, as C26 suggested | It leaves the stale read, since the round is echoed one message earlier |
| Put the sweep's ballot in the term's high bits | The ballot is known only after the election, and an abandoned timeline can have higher ones (L6). Not built |
| Send the beginning in every message | It needs a new level, and followers are sure before the new beginning is logged. A sketch still gave 2 stale reads in 8 schedules |
| **Tell lives apart, and do not order them** | Chosen. A term's low 32 bits already name its life |

A model that read the reports wrote the prototype of the last two, and listed the traps below.

## Fix

Towards any life but its log's, a replica acts as if it had just restarted. It gives no ordinary vote. It takes only the term from that life's leader, and answers that it is unsure and holds nothing, until that leader admits it.
Admission takes a unanimous vote or a committed marker, and a life that has ended can commit nothing. C26's filter of votes, `surely_lacks`, is deleted, and its limit of 64 terms goes with it.

Two traps were real, and each has a test that failed:

- **Being intact crossed lives.** A candidate from the lost life that had never restarted took its voters' word that they had forgotten nothing, and would have begun no new generation. That word now counts only within its life.
- **`Expired` is no message of consensus.** A dead leader could have a follower with a low disk trim the new life's history. A follower now heeds only a voter of its own membership.
  Asking that the sender be its leader would have been wrong, since a follower without room drops appends and so has no leader.

## What it cost

No format changed, so it needs no level. A shard is protected once all its replicas run this release.
A dead leader still deposes the live one, by its term, which costs one election. A replica that returns with a log from an earlier life is sent nothing until its marker is committed.

With one replica, a hung leader confirms its own rounds, as before. That takes a second process with its key.

## Tests, and what failed

- `terms::a_replaced_leader_is_harmless_later` and `…_after_a_power_cut` each run 8 schedules. With the rule for appends taken out, both fail.
- A third script woke the leader before the new beginning was logged. With the rule taken out it did no harm in 16 schedules, so it was dropped. `lives::the_leader_of_a_lost_life_confirms_no_round_and_contradicts_nobody` has that moment, and fails without the rule.
- `terms::nor_does_a_leader_from_such_a_move_that_was_paused` was expected to fail, and now passes in 12 schedules.
- The first script for `Expired` passed without its guard. The dead leader's term was the lower there, so it was deposed before it spoke. The script now opens the link one way.
- The exhaustive model has the rule, and a dead leader that may append, mark and stand at any step. It finds a violation if either half of the rule is taken out.

The tester's scripts for E1 and C26 both exit with 0.

The tester's case wipes a whole shard, which since M29's second fix takes `--accept-empty`. A copy with that step still shows no old epoch and no lost approval.

# Time locks, vetoes and recovery

> Locks, vetoes and recovery, on a clock that runs only while the shard answers.

## The problem

We tried release 0.1.0 as a custody operator would. Three of five members evicted the other two and set the threshold to 1 in 18 ms.
A committee that lost its quorum was stuck for good. Taking one stolen key out of 200 committees took 400 commands. Nobody could say
who had been able to sign on a given date.

## Beside the peers

These facts come from the study in [rotation-rules.md](rotation-rules.md), which read the systems and ran none. `?` is what it did not
verify. The Delay module is from [its source](https://github.com/gnosisguild/zodiac-modifier-delay/blob/45b7bc0270340d3b5211a0daa7a76cbaf2c883d5/contracts/Delay.sol).

| | Wait | Who stops it | A change of members meanwhile | Lost quorum |
|---|---|---|---|---|
| Squads v4 | A time lock, up to 90 days | A threshold vote, after approval | Approved config changes die | ? |
| Safe, core contracts | None | Spend the nonce on something else | Judged by the owners at execution | ? |
| Safe with Zodiac's Delay module | A cooldown by the block's time. Then anyone executes | The module's owner skips it | The module does not look | A recoverer set up in advance can queue a change of owners |
| Cosmos x/group | A minimum wait before execution | It has veto votes | Recounted with the live members | ? |
| OpenZeppelin Governor | An extension | A guardian, also an extension | Snapshot | ? |
| Fireblocks | ? | Any one admin can deny | ? | The vendor, in 3 to 5 working days |
| Quorate | The old epoch's delay, up to 365 days | A minority that no one key makes | Stale | Guardians named in advance, after their own delay |

Squads' cancel needs the same threshold that approved, so it corrects a mistake and does not stop a majority. If a Safe owns its Delay
module, stopping a recovery takes its whole threshold, so two survivors of a 3-of-5 cannot stop a hostile recoverer. Fireblocks' single
denial is the other end, where one stolen key is enough to block. The default veto lies between: the heaviest member's weight, plus one.

## The bad days

| Day | Rule | What we give up |
|---|---|---|
| A majority drops the lock, and then evicts | The *old* epoch's safeguards judge | |
| A stolen key vetoes its own removal | The default veto is out of any one key's reach | In 2 of 3, one honest member cannot stop the other two. That looks just like removing a stolen key |
| A stolen key proposes its own removal, and withdraws at the last moment | No withdrawal once it is approved | |
| A thief has *copied* a majority of the keys | A veto is its own choice, and may follow the same key's approval | |
| A freeze has to wait two days | A change that only freezes runs at once | It makes a waiting removal stale, so `key revoke --freeze` freezes first |
| "Freeze, and also set the threshold to 1" | Any other change waits, and so does unfreezing | |
| Freezing again and again, to make every waiting proposal stale | Only the step from unfrozen to frozen is exempt | |
| Guardians go round the lock | A recovery waits at least the rotation delay, even one that only freezes | |
| A guardian's key was mistyped years ago | Guardians sign the genesis, or consent when added | |
| The delay is longer than any proposal may live | The deadline bounds the approval only | A proposal stays in memory for up to a year more |
| A majority approves 256 proposals at once | `rotation veto --all`. Each must wait, so once in each delay is enough | |

A lock does not stop a hostile majority from approving decisions, and a veto minority can block every rotation. Both follow from what a
threshold is, so the manual says them plainly.

## Which clock

Until now time only ended things, which is safe when it is wrong. A lock is the first rule under which time *does* something.

| The wait is over when | Most clocks jump a year | A week's outage | One leader's monotonic clock races |
|---|---|---|---|
| The shard's time has passed | Every lock opens | Every lock opens before anyone can veto | Fine |
| The shard's [age](time-and-retention.md) has passed | Fine | Counts, if the nodes ran and had no quorum | Fine |
| **Leaders have logged that much service, and the shard's time has passed** | Fine | Does not count | Fine |

The age was the obvious thing to reuse. But it is logged only under a retention, and its first step would credit time from before the approval.
So a leader logs `Served` about sixteen times in a delay, and at least once a minute, only while something waits. The first step after an approval counts
nothing. A step counts for no more than its planned length and 250 ms, so a pause of every machine counts as one step. A change of leader loses one.

One simulated run in 20,000 still opened a lock of 700 ms about 20 ms early, with a single wrong machine. In a shard of three, one clock was slow and one replica paused, so the shard's
time stood still when the wait began. Then the leader's clocks both leapt: the shard's time caught up, which looked like time passed, and the leap counted as a late step.

My first fix started the wait at the median of the running clocks ("Start a time lock by the running clocks, since the shard's time may lag"). Five runs in 10,000 then never opened their lock:
with one of three dead and one fast, that start lies far ahead. Sorting clocks hides which of them moved. So a step now counts only what each of a quorum's clocks has advanced *by itself*.

## A clock that ran unseen, and one that stood still

That clock was wrong in both directions, and the simulator drew no delay over 3.5 s, so it showed neither.

| Schedule | Then | Why | Now |
|---|---|---|---|
| The shard has its majority, the fleet has none, and a neighbour's rotation holds every inbox at the gate | A takeover executed unseen | Steps went on, since the log did | The wait stands still |
| The leader crashes once a minute, under a lock of 16 minutes | Shut after 64 | Each crash lost a step of 60 s | Open within 17 |
| A neighbour begins 200 waits a second, beside a lock of 2 s | 7.1 s | Each began a step, and no step counted its own commit | 2.15 s |

For the crashes we weighed four ways.

| Way | Why not, or what it costs |
|---|---|
| A step each second | 31 million entries for a lock of a year, in a log that is kept |
| A step before each handover | It does nothing for a crash |
| Followers count too, and the next leader logs their count | They would have to judge the gate and the commit of a leader that they only hear |
| **A step is at most a sixteenth of the leader's time in office** | About 130 more entries in a leader's first 16 minutes, and only while something waits. With a new leader every 10 s, a lock of 240 s took 259, elections included |

Counting the commit opens the first fault again: a step that takes an hour to commit has not served for an hour. One rule covers the gate, the commit and a pause.
Time is counted in slices of half a second. A slice ends only once the log is applied, and the ledger witnessed, as far as they reached when it began, and it counts for a second at most.
Counting nothing for a late slice looked safer, but a fleet that takes 1.1 s to witness would then hold its locks shut for ever while it serves.

The slice waits for marks as well as for epochs. An inbox can be read while a mark waits, but a watch that holds a withdrawal cannot, and a member may rely on either.

One stall is left on purpose. A link must show times that are a delay apart, so a lock also waits for the shard's time, which stands still while most clocks are behind it.

## A veto that is lost

A witnessed mark protects a finished veto against the loss of a shard, as it does a withdrawal. It does not protect against putting back the
disks of a whole fleet, and with five nodes a shard is the whole fleet. A lost withdrawal still needs members to go on signing. A lost veto needs nothing: the
takeover would execute by the clock.

| After most of a shard restarts | A power cut costs | Old disks are put back |
|---|---|---|
| The wait goes on | Nothing | A vetoed takeover executes, perhaps in seconds |
| The wait starts again | The time waited | It executes after one delay, while its vetoers believe it dead. One id has two outcomes |
| **Whatever takes vetoes is `interrupted`** | The time waited, and signing again | Nothing |

The second was tempting, since a hostile majority could propose again anyway. But approvers who changed their minds would not. The third also needs no mark for
each veto, so a veto counts while no majority of the fleet can be reached. Its price is real: restart every node at once, and a recovery on its 29th day begins again.
A rolling restart costs nothing.

It covers proposals that are not yet approved too. Their approvals and vetoes may both lie in the lost part, and anyone can send an approval again.

## Keeping the old bytes

- *Signed bytes.* `frozen` was a number that was 0 or 1. Adding 2 says that safeguards follow. Appending them without a flag would have made a charter
  ambiguous, where more follows the config.
- *Stored bytes.* `frozen` was a byte, and reads as an enum's tag. A link was an enum with two cases, and has two more.
- *JSON.* Readers were told to refuse unknown fields, so a chain has times only when they are asked for, or when a link waited.
- *A recovery is not a new kind of request.* Guardians' keys differ from members', so the proposer says which it is.
- *Waiting is not a new outcome.* The proposal stays `open`. At first it was no event either, which was [a mistake](alarms.md).

One receipt covers the times of a page. One for each link would cost a page of 1,000 as many signatures.

## What an offline proof shows

That the recorded times are a delay apart, and that the recorded vetoes fall short. Both are a node's word, so this catches a faulty service and an edited file, and not a
node that lies. Members cannot prove that a veto was ignored: its signature has no time, and could have been made afterwards.

## Revoking in 4,000 committees

The first signer took 17 s, and the others 4 to 7 s, with no pins, on a loaded machine. The command line saved each proposal with an fsync, so that an unknown
outcome could be retried without signing twice. Retiring a key looks at what is pending and is safe to run again, so it now saves them without one.

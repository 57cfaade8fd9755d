# Followers find the commit

> Where a leader's nearest majority is in another region, voters tell each other what they have accepted, so three records of a commit exist after one round trip and not two.

## The problem

An entry is [stable](tails.md) once all five voters have accepted it, or three have recorded its commit. Over regions the fifth voter is far away or down, and the records took a second round trip, only because the news of the commit went through the leader.
With round trips of 70, 140 and 200 ms, a study measured a median vote of 293 ms, where etcd took 74.

## Options

| Option | The study's median vote | Verdict |
|---|---:|---|
| Leaders in the clients' zone, and no more | 215 ms | Needed too |
| **And each voter tells the followers what it has accepted** | 147 ms | Chosen. Claims and records mean what they did, so elections and recovery are untouched |
| And the clocks are read with the commit | 78 ms | Rejected. A request that was never answered could end as `interrupted` after an ordinary outage, and keep its reference. An entry's effect would also depend on a later entry, which every replay ignores. The prototype is commit `074a8523`, on top of 0.9.0 |
| Answer once the leader's region has recorded the commit | | Wrong. That region burns in a power cut, and the rest hold two acceptances and no record |

A follower commits by the rule that a unanimous winner already uses: a quorum has claimed the entry in its own term, under the membership that holds there. It applies nothing sooner, since only the leader says what is stable.

## What the attack found

| Attack | Now |
|---|---|
| **The prototype named entries by index and term.** A leader is restored with its memory, and sends y to a follower that has missed x. The other followers, which nobody has rewound, claim that index for x. The follower commits y | Each claim carries a hash of its entry, and a follower commits one entry after another. One hash for the last entry would not do, since two timelines can both end in a marker. It is the planted bug `follower-commits-by-index` |
| A provisional leader, whose tail may yet be dropped | It asks for nothing until its first entry is committed |
| A lost or late claim | It costs the second round, as before. A follower keeps claims for at most 1,024 entries past its commit |
| With a replica down, the third record is the leader's, and a leader on a beat wrote that only with its next batch | A leader that shares records at once |
| Builds that hash differently | No claim matches, and the commit comes from the leader |

The exhaustive model has the step `Find`: a sure follower records anything that a majority has ever claimed in that term, however late it hears of it. That allows more than the code does, and is safe at the model's sizes. Without the majority, a schedule of five replicas breaks it.

## When it is on

It costs twelve more messages among the followers, four from the leader, and a second write on each disk. The whole prototype had cost 1 to 7% at the peak in one data centre.

| Rule | Verdict |
|---|---|
| While records come before the fifth acceptance (the prototype) | Rejected. That holds in one data centre whenever a replica is down, which is when CPU is short. And it may never begin if the far region is just twice as far as the near one |
| While no round has been confirmed within 5 ms for 10 s | Built first. A reader pointed out that an overload looks the same, above all to a new leader, which has timed no round |
| **While the peers that have been under 5 ms away in the last ten minutes, and still run, are no quorum** | Chosen. A node remembers that from before the overload, and sees at once that it has lost its near majority |

## Measured

All times are simulated.

| Setup | Without | With |
|---|---|---|
| Consensus alone, 2+2+1 with 40 ms to the second region and 140 to the third, with all up or any one follower down | Over 80 ms | 40 to 50 |
| Whole nodes, all 20 to 40 ms apart, one down: the median open, with its round for the clocks | 93 ms, and 5,672 frames | 74 ms, and 8,267 frames |
| Whole nodes in one data centre, one down | 4 ms, and 4,636 frames | 4 ms, and 4,648 frames |

Where all five are equally far apart and up, it gains nothing and still costs. We left that, since a rule for it would need a history of each voter's lateness.

## A split vote that this uncovered

The new messages changed the random draws of an old script, in which one replica of three is deaf and journeys take 60 to 120 ms. It then had no leader after 5 s. Without sharing, 6 of 59 seeds did the same, and three took 11 s.
A replica gave up its poll for a better poller, but never twice in a row. The deaf one used up that courtesy on both of the others, who then stood together. Now a replica gives way once to *each* poller, and the slowest of 118 runs takes 2.6 s. The script plays twenty seeds.

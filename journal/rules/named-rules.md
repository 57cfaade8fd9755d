# Named rules: clauses in the epoch, chosen at the open

> An epoch has a threshold or named rules. A decision names one, a single `Jury` counts it everywhere, and a decision without a rule has no more bytes than before.

## The problem

A custody firm wants "one from finance and one from compliance". Weights cannot say it: if every mixed pair passes, so does some department's own pair.
A trial with 0.7.0 put a robot in the way as a gate. The payment stalled, since a signer is not asked again when votes arrive. Four people's rejections ended nothing, and the robots had the weight to evict every person.

## The design

| Question | Choice | What lost, and why |
|---|---|---|
| Where rules live | In the config, so they rotate with the members and are captured at the open | A separate object would need its own succession, time lock and proof |
| How a clause names members | By name | Seats, as first designed, shift with every removal, and nobody can read them. A name also outlasts a new key |
| `threshold` beside rules | It must be 0 | Left as it was, it would come back unseen when the last rule ends. With 0, that epoch is invalid until someone chooses one |
| The open's bytes | A new tag, with the rule first | A second optional text at the end could be taken for the reference. `vectors/rules.json` has both |
| The tally | `approvals` leaves out those beyond a clause's need, and `threshold` is the sum of the needs | A plain count lets `approvals >= threshold` hold for a decision that is not approved, and users' programs compare those two |
| A reference that is opened again under another rule | `reference_taken` | Giving the first decision would hand an approval under `small` to someone who asked under `large` |
| The fleet committee | It can have no rules | Orders are counted against `threshold`, which would be 0 |
| Who is told of a decision | The shard addresses the notice to the rule's members | A node knows only who has weight, so a checker without any would never hear of it |

## What it costs a decision without a rule

A decision in memory is three cache lines, and had one spare byte. That byte is the rule's number. On disk and in the log the number rides in the six spare bits of the opener's seat, so no entry or record grew.

A count for each clause would have needed a fourth line, or a pointer. So a vote under a rule counts all the decision's votes again, from their packed bytes. A vote without one takes one more branch.

## The default rotation threshold

A rotation can replace every rule, so the rules are only as strong as it is. Two things are wanted: no clause can rotate another away by itself, and nobody can block their own removal.
Requiring every clause for a rotation gives the first and loses the second, since a clause of one person is a veto. So rotations stay with weights, and the default is raised above the weight of each clause that needs others.

A clause that can meet all the others by itself is not counted. Otherwise `small=2 of everybody` would make every rotation unanimous.

The two wishes can contradict each other. In `2 of a,b; 1 of c`, a threshold of 2 lets `a` and `b` remove `c`, and 3 lets anyone block. There the client refuses to guess, and every review of an epoch that chose the lower value says what it allows.

## A trap

The API refuses a protobuf message whose lists take over four times its size in memory. Every item used to hold a key. A name of one letter takes 3 bytes on the wire and 32 in memory, so a valid epoch with large rules would have been refused. The parts of a rule now get three times the room.

The digest that tells one payload from another was made in two places, and the first version taught only one of them about rules. A retry of a sound open was then refused as `reference_taken`, when its answer took the path that reads the archive. The test of references under rules found it.

## How it is checked

| By | What |
|---|---|
| `shard/tests/rules/named_rules.rs` | All 729 ways for six voters to approve, reject or stay silent, under five pairs of a rule and an opener. Between each two votes the rules rotate and the shard restarts. The evaluator reads the rule's text, and finds a rejection by trying every way to finish |
| The simulator | A quarter of the seeds draw rules, and a tenth of their opens name any rule or none. The checker has its own count |
| `audit/` | A third count, in Python, against real nodes under faults. The author of the service's count wrote it too, so it guards against slips, and not against a misreading |
| The command line and Python client of 0.7.0 | They refuse the epoch, since its threshold is 0, and say that it needs a newer release. They cast no vote and pay nothing |

## What a committee without rules pays

A vote takes a few more branches, and a decision stores no more bytes, since the rule's number is packed with the opener's seat. That cost has not been isolated on a quiet machine. On an overloaded one, four pairs at a tenth of `peak.toml` took 209, 289, 255 and 329 µs a decision before the change, and 202, 256, 196 and 210 after it. That is noise, and rules out only a gross cost.

# One module knows the formats, and the state machine asks for rules by name

> 112 tests of a format in 42 files became 55 named rules in one table, and state is filed by its meaning. No stored or sent byte changed.

**The problem.** One state machine applies entries of eight formats. A line such as `if self.saved.has_v7_entry` did not say which of that format's two dozen changes it stood for. State was filed by the release that had added it, so reports were in `saved.v6` and their holds in `saved.v7` and `saved.v8`. The design review of 0.9.0 counted 83 such tests in 33 files, and level 8 had added more.

**Decision.** `shard/src/state/legacy/` has the log's format as a private number, so the compiler stops any other file from testing it. `rules.rs` gives each rule a name, a sentence and its format, and the rules of level 8 go by the gates in `fleet::since`, which gained five. One table in `layouts/checkpoints.rs` says which format stores which field, and it does not compile while `Saved` has a field that it lacks. The steps of each upgrade and the code that serves only old history moved there too.

| In `crates/shard/src` | Before (`6d96dea4`) | After |
|---|---:|---:|
| Tests of a format, outside the layouts and the upgrade | 112 in 42 files | 0 |
| Stored flags for formats | 6 | one number |
| Lines that reach a field through its release, as `saved.v7.x` | 161 in 35 files | 0 |
| Other lines that name a release, level or format | 130 | 1, an error message |
| Copies of the list of `Saved`'s fields | 5 | 2 |
| Lines | | 145 more |

The code did not shrink. The layouts lost 185 lines, and the rules and the modules' designs added more than that.

## The options

| Option | Verdict |
|---|---|
| Convert old entries at the edge, and keep one set of rules | Impossible, as the review found. An old log can end in entries that only an election commits, and repairs replay old entries |
| Delete the old rules, and have 0.9.0 raise old data first | It would take back the promise that every release's data is read |
| One question for each format, as `rules.is_at_least(7)` | It only moves the flag, and still does not tell the reader what differs |
| One question for each rule | **Chosen.** Several sites can share one, and the table is the list of all that a replay may do otherwise |
| A stored struct for each feature | Its bytes are not adjacent, since a feature's fields came with several formats. So `Saved` is flat, in sections, and the layout picks from it |

Format 1 is still told by the ledger's lack of marks, since that is all that a checkpoint stores of it. Checkpoints of formats 3 to 5 store three flags, which are now read into one number. That loses nothing, since every release set all the lower flags with a higher one.

## A majority is written once

56 places in ten crates wrote a majority out, as `2 * a > b`, `a * 2 > b`, `a > b / 2` and so on. They now call one of four functions, which all rest on `least_majority`. The crate `majority` holds them, since `consensus` and `protocol` do not depend on each other. The checker, the audit, the bench and the simulator keep their own arithmetic on purpose. Medians of clocks, and the caps on how many replicas share a zone, are no majorities and were left.

## How we know that nothing changed

Sixty seeds, twenty of them with a shelf, were traced before and after with every answer. All 227,237 lines were the same. The fixtures of every earlier release still load and upgrade. The lists of fields of formats 6 to 8 were compared with the old structs by a script.

## What was left

- **Nothing was dead.** The code that only let old programs run had gone with level 6. `Stored::Untold` keeps the numbers of the variants after it. Leaders can still write format 6, since tests make old data so, and a restore appends to an older backup's log.
- **The audit of proposals' votes** stays in `proposal.rs`. Today's rules run it too, on votes that a replica has loaded from a checkpoint.
- **`V1` and `V2`** still appear where a hash or a record is made of a protocol type. They name a frozen layout, and test no format.
- **Other crates** read their own old files, such as backups, pins and an executor's state. Each does so in one place, and none runs old rules.
- **The coined words** were not renamed. Some are fixed by what users see: `.twin` files, `quorate_dozing`, and `sure` in the API. Renaming only their private uses would give one thing two names. The others, such as sheaf, beat, front and sweep, run through the commit path, which was being changed up to the release. The glossary now has all of the review's words.

## Two other tidyings

**`Host` had 45 public fields, and now has 16.** Its condition, its messages under way, its knowledge of the fleet, its pace and its counts are five structs of their own. That only groups them. We had hoped that most functions could then take one part in place of `&mut Host`, but of the 249 that take it, 213 use several parts or pass it on. To narrow those would mean another design of the loop.

**The page at `/metrics` was written by hand twice,** and now comes from `prometheus-client`, in the crate `metrics`. Its default encoder writes OpenMetrics, whose counters have no `_total` in their `TYPE` lines, so we use its encoder for the older text format. The histograms keep the default one, since the other writes `le="1"` for `le="1.0"` and would rename users' series.

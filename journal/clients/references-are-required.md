# Every open needs a reference

> Each shipped client refuses an open that has no reference, unless its caller opts out, and the search for equal opens is deleted.

## The problem

A job opens a payment and is killed, and another machine runs it again. The second open has a new nonce, so the service takes it for a second payment, and both can be approved. This was [P1](bugs/p1-a-killed-open-is-made-twice.md).

Three releases had tried to notice the repeat. The command line kept a note of each open until its result was printed, made equal opens take turns by a lock, kept a week of the ids that it had reported, and searched the committee's recent history. That was about 350 lines, four syncs and up to 259 reads for each open. It still missed an open that was on its way, or that lay past the bounds of the search, and the libraries did none of it. Two tests were expected to fail.

All of that guessed a fact that only the caller has, which is whether two opens are one payment. A reference is the caller saying so, and promise U then holds in the service.

## The options

| Option | Verdict |
|---|---|
| Search further, and in the libraries too | It was tried and undone in 0.9.0. No search sees a request that is still on its way |
| The service requires a reference | A client that draws a new one for each try pays twice all the same. It would also end every program that opens with none, with no way to opt out |
| The client draws or derives a reference | A drawn one differs in the second run. One that is derived from the payload refuses next month's rent |
| **The client refuses, unless the caller gives a reference or opts out** | Chosen |

The rule is one function of the client core, `references::check`. Each client passes it its own spelling of the opt-out, so that the error names it.

| Client | The opt-out |
|---|---|
| The command line | `--no-reference`, or `QUORATE_NO_REFERENCE=1` |
| Python | `no_reference=True` |
| TypeScript | `noReference: true` |
| Rust | `Client::open_without_reference`, or `NewDecision::no_reference` |

Python's opt-out is not `reference=None`, since a program that reads its reference from a row could pass that by accident.
If both are given, the reference counts, so a script can opt out once and still give references where it has them.

The variable exists because 0.9.0 refuses an unknown option and ignores an unknown variable. So one script can serve both releases while its machines are upgraded. It also let the process tests, which have about 250 opens in 55 files, opt out in one line. The manual's examples and the tests of this rule run without it.

The page opens nothing. `quorate submit`, `Client::call`, `Client::bulk` and the bare APIs send what has already been signed, and do not ask. The bench uses `bulk`, so its workloads are unchanged.

## What it costs

Every script and program that opened without a reference must change. Whoever opts out has less than 0.9.0's command line gave: a second run on the same machine is no longer refused. A request that had no answer is still saved for `quorate submit`.

An earlier measurement put references at about 5% of a node's processor at the peak. We did not measure that again.

## The tests

Ten tests of the search, the notes and the turns went with that code. `repeated_opens.rs` now shows the refusal, and that an open with a reference is made once, whether its first run was killed after its answer or is still on its way. The second case was the one that was expected to fail, and it now gives a reference, as does Python's. The planted bug `open-needs-no-reference` takes the rule out.

# Tests and documents that gave way

> Which weakened tests and promises of 0.8.0 are restored, and what a second reader said of the tests that changed since.

## From 0.8.0

A model read the history from 0.7.0 to 0.8.0, and found 14 tests and 18 places in the documents that had given way.

| What gave way | Now |
|---|---|
| Clauses of promises I, L, O and S, the conditions for restarts in turn, and the caveat on the retention's clocks | They are back. Where O and I still fail, D2 and H11 are known issues with tests |
| "No promise but L rests on a clock", and "no design could act otherwise" | Both are corrected |
| C26, B20, C19, J30, J32, J34, a second first start, a slow clock in a bare majority, and the end of a restart's gap | They are fixed, but for what their files leave |
| `a_starved_fleet_only_slows_down` lost its assertion on elections | It is back: a starved boot had 13 elections, and a calm one 8. The limit on frames stays at 8 times, since the starved boot sent 744 in 180 s and the calm one 141 in 1 s. A second reader agreed that the first limit of 2 times was wrong, but found that 8 is only headroom. So this limit is still loosened: heartbeats should be counted apart |
| The draw of an overwritten tail was narrowed | It is still narrow. The case that it left out is D2's test |
| H11's expected failure was replaced by an easier path | It is an expected failure again |
| A quick vote beside a flood may be shed without limit | Not restored. It needs a line of its own for slow signatures |
| The other nine tests, a tenant's flood of foundings, a loss with no start, and followers that do not check rotations | Not yet taken up |

Of the 18 places where the documents contradict each other, these are not settled: what old watches miss, the order of alarms, the two verifiers, zones in a plan, expiries under overload, and the exit code of an export's gap.

## Since then

A model that wrote none of the changes read every hunk from `e4f912c3` to `aa0e53b8` that removes a line from a test or a judge. Most were as strict, or as much looser as a changed rule needs. Four were not.

| What was weakened | Now |
|---|---|
| The checker took either level's answer to a thaw, so no seed judged E20 | It is strict for signed reports in runs that were founded at level 7. It stays lenient for the bench, for level 6 and for implied reports |
| A test of fast clocks got an open with more time, in order to pass | Its old input is back, as the expected failure of M42 |
| The independent check no longer sends requests without a `generation_id`, and does not check that they are refused | Not mended |
| A planted bug of C26 went with the branch that it changed, but the journal still cited it | The journal is corrected. Its test remains, but the planted bug is not remade |

The 300 seeds of CI then all passed, but none of them met a rebuild amid faults, which the test demands. Four of the next 900 did, so that was probably chance, though we have no rate for 0.8.0. Those four now run beside the 300, and a second reader accepted that.

`a_stranger_is_not_paid_until_its_genesis_is_given…` forgot its pins by deleting their folder, and then expected the same approvals again. That is now refused, as Y12's second case. The test empties the folder instead, with the same assertions. This change has had no second reader.

# K2: a fleet that lost its stores began again at generation 0

**Found by** a tester, a model that did not write the code. Every node lost `data/log` and `data/witness`, and kept `data/owner`. The fleet was `healthy`, an approved id read `no_such_item`, and its old open ran again and ended another way.

## Cause

A node took its data for lost only if `owner` was gone.

## Fix

A directory whose witness store has no file now counts as an empty one, for the generation and for blankness. The `--give-up-...` commands note a loss too.
I first looked at the log too, but a node that holds no replica has none, and a lost log beside a ledger was always noticed.
The tester's other form, with the open segments emptied, was cured with B12: such a node does not start.

## Test

`readiness::a_fleet_that_has_lost_its_stores_and_kept_its_directories_runs_no_old_request_again`, which fails on the program from before. Nothing tests the note that the commands make.

## Cost

A node that is killed in the first moment of its first start counts as having lost data. At worst its network begins at another generation than 0.

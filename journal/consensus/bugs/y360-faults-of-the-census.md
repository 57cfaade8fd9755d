# Y360 to Y362: the census raised two false alarms, and missed a copy

**Found by** a tester, a model that did not write the code, on unchanged processes. No release had [the census](../a-census-of-the-disks.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| Y360 | Three disks of five were accepted as empty. The status said `FORKED`, and offered to give up the only data | An accepted disk is not blank, so it objected | It neither objects nor denies until it has caught up |
| Y361 | The same in the minute after a growth from three to seven, with two founders' disks lost | Also, two objectors were most of the roster that had been counted | The objectors must be most of every roster in use |
| Y362 | Two of a copy's five nodes were stopped. One of its disks then won, and a payment read `interrupted` | A census of three replaced one of five. The asker is one of the three, so at most two could object | A node that a census misses stays in the earlier one, and is judged by that |

A census now names its holders by id, so it no longer belongs to a roster.

## Why it is safe

The census only withholds. So the two questions are whether it can stop a sound fleet, and whether it misses a copy.

A node objects only if it has synced those heads, lacks one now, and takes its disk for its own. So each objector has gone back unnoticed, whichever census counted it. A majority of them is outside the bounds, by every roster in use.

Say that the bad disks, empty or a copy's, are a minority, and that the copy has counted every other node at some time. Those others are a majority, and each lacks the records of the copy's first sweep. So they all object.

The fixer made these attacks on paper. No other model has.

| Attack | Result |
|---|---|
| A disk that has given up one shard counts as lost, so it would stop objecting on the others | It is not taken for a replaced disk. An empty one that then gives up only some shards may still object on the rest |
| Results arrive out of order | A node is judged by older heads, which it has had too |
| The roster changes while a census is taken | The census is dropped, since its positions are the old roster's |
| The copy has grown, so the objectors are few in its roster | Its disk then waits for the new nodes, like any comparison. That was [not enough](y390-a-copy-that-changed-its-roster.md) |
| Nodes stop one by one, over more than three censuses | The census that speaks for the fewest goes. That can miss a copy, and raises no alarm |
| Two of five nodes are down from the copy's start | The copy wins. The same disks arise if two nodes lag and two go back, which `nodes_that_lagged_and_a_minority_that_has_gone_back_make_no_fork` plays |

## Cost

By calculation, a stored census and a comparison grow by two bytes for each node. While nodes are down they hold up to three sets of heads in place of one. There is no new message or sync, so regions add nothing.

## Tests

`denials.rs` has `most_disks_that_are_accepted_as_empty_make_no_fork`, `a_census_from_before_a_growth_makes_no_fork` and `a_census_keeps_what_it_knew_of_the_nodes_that_it_misses`. Each fails with its planted bug. The tester's three scripts now pass on real processes.

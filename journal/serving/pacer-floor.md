# A floor for the pacer of a new node, not taken

> It cured the swings of an overload in the fluid model, and on real nodes it made votes wait longer for no sure gain.

## The problem

Offered three times what it can carry, a cluster whose clients retry [kept 82, 107 and 89%](load-control.md#retrying-clients-alone-on-the-machine) of its best rate. The aim is 90.
We had suspected handovers. But two runs of `45e6f430` carried 26,078 and 33,671 decisions a second, with 7 and 6 elections.

Their seconds show more. The worse run finished 48,835, 30,433, 4,645 and 12,554 decisions in four seconds running, and then stayed near 25,000 while votes waited under 60 ms. So a climb overshoots, the node takes no opens for seconds, and the pacer starts again from their low average.
The pacer has a floor against that, from the votes that the node has just carried. But the floor needs 20 calm seconds to learn the votes of an open, and this overload begins after three.

## In the fluid model

These are the percentages of capacity used from the seventh second of the overload to the 25th, for four pairs of capacity and delay of votes.

| Option | Used |
|---|---|
| As it is | 89; 90; 93; 98 |
| Go to the slowest climb after the first that fails | 84; 86; 88; 97 |
| Stop climbing while there is a short backlog | 89; 90; 93; 98 |
| After five strained seconds, count the votes of an open over all periods, and so have the floor | 96; 97; 98; 99 |

The switches are in "Add switches for paired runs of the pacer's floor and of noticing starvation".

## On real nodes

Five nodes shared five cores of a quiet 32-core machine without IFMA, and were offered 90,000 decisions a second (`measure/troubles.py BINARY overload`). Offered 32,000, they carried 29,918, which we take as the best rate. These are three pairs in turn.

| | Carried | Share of the best | Votes' p99, ms | Rotations' p99 | Elections | Expired |
|---|---|---|---|---|---|---|
| As it is | 28,750; 31,317; 32,317 | 96; 105; 108% | 1,491; 2,376; 1,679 | 408; 367; 395 | 7; 6; 8 | 74,206; 83,368; 76,182 |
| With the floor | 31,636; 35,003; 25,231 | 106; 117; **84%** | 3,178; 2,867; 2,359 | 922; 2,245; 1,327 | 17; 17; 16 | 86,904; 85,803; 64,560 |

The mean rate is the same, and in each pair votes and rotations waited longer. So "Give the pacer its floor on a node that has known no calm" was reverted.

An earlier sitting took the floor from the best two seconds of votes, not the best one. Its host withheld 147 s of CPU, and its best rate was 31,680. It carried 15,997, 25,845 and 29,929 as it is, and 24,835, 25,025 and 35,163 with the floor.
One run that also stopped climbing at a short backlog carried 34,296.

**The model has one node with a fixed capacity.** These five share their cores, so one's best second may come at the others' cost, and five such floors would add up to more than the machine has. We did not trace that.
A node that has been calm for 20 s already has this floor, so the next thing to measure is an overload after a long calm, on nodes with cores of their own.

## Where that leaves the aim

The pacer is unchanged. Of its eight runs on quiet hosts, five kept 96% or more, and three kept 82 to 89%. So the aim is still missed in about one run of three.

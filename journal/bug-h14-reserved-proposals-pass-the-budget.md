# H14: reserved proposals passed the memory budget

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `memory_mib = 256`, one tenant founded 2,340 committees of 50, and each member made one proposal. None was refused. Every node held 830 MiB, also after a restart.

**Cause.** The reserve that lets a removal in was granted before any pool was looked at. Each committee had 1 MiB of it, and cost 7 KB to found.

**Fix.** A shard has one reserve: its even part of the memory, and at most 256 MiB. A founder's committees draw on it together, while they hold less than is left. Past that a proposal must
[bring its approvals](bug-h11-removal-kept-out.md). The 1 MiB for each committee is gone.

**Test.** `shares::a_founders_committees_share_one_reserve_and_leave_some_to_others` failed before. The tester's script now has 1,647 proposals taken, the nodes at 91 MiB, and the other tenant at 300 open decisions.

**Cost.** On a small node a founder is refused four times sooner: at `memory_mib = 256` a committee of 100 rotates about 40 times between two checkpoints. Where the reserve is used up, a committee of
up to 50 no longer has a place for each seat.

**What is left.** Three places for each committee come on top of the budget, for whoever holds a quorum's keys. Each is charged about three times what its committee is, and a new leader gives them anew.
Without any such place, other committees could keep a removal out. Committees with no founder can together use up the reserve, as they can the other pools.

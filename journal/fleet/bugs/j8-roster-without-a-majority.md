# J8: an order left a roster with no live majority

**Found by** a tester, a model that did not write the code.

**How it showed.** Two nodes of five were written off, and a running one was removed: the fleet was down for good. Three unstarted nodes were
added to three: no rotation or order passed until one of them started.

**Cause.** Every shard took up a new roster at once, and the order that would undo it needs that roster's majority. The first repair was a check
in the command line, which `sign`, `submit` and the API go round, and which counted a rekeyed node as an added one. It is gone.

**Fix** (`core/fleet/roster_changes.rs`).

- The node where a change enters surveys first. It refuses if half the new roster would be written off or awaiting a restart, and answers unknown
  if half would be silent. The shard cannot judge this, since it replays stored orders.
- It refuses a change after which the fleet would no longer outlive any one machine. That is [O4](o4-majority-on-one-machine.md) for rosters that no placement can mend.
- Newcomers cannot be heard before they are admitted. So a shard takes up a roster only once a survey has reached most of it. The leader
  of the fleet committee's shard looks twice a second, and other shards follow its ledger.

**Tests.** `a_roster_is_not_changed_to_one_without_a_live_majority`, `nodes_that_never_start_can_be_voted_out_again` and
`no_order_makes_the_fleet_depend_on_one_machine`, in the simulator. All failed before. Both scripts pass.

**Cost.** A change of roster takes one survey more, and any new version of it one more to reach the shards. A fleet that can lose a machine cannot
be ordered onto fewer, not even on purpose. An order that names a future version gets `busy`, where it was refused.

**Left.** If the power fails while half the roster has never started, nothing serves until enough newcomers run. The founders' disks are then as if they
had been rolled back from a finished growth, where a sweep must hear the newcomers. Their files are with the operator, so they can be started.
A roster of one or two may still be rekeyed, since otherwise it never could.

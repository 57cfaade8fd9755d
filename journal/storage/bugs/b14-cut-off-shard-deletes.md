# B14: a shard that was cut off went on deleting

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** The three replicas of a shard were cut off from the other six nodes. `fleet retention forever` exited 0. The shard went on
deleting by the old 20 s, so an approval from after the order was gone when the cut healed, and its reference was approved a second time.
With no order, the cut itself used up the retention. The shard also took opens under the limits from before a reported `fleet limits`.

**Cause.** `roster_is_current` meant "has caught up once since it started", and stayed true. An idle ledger is always witnessed, so nothing that
the leader did ever asked the fleet.

**Fix.** That flag is gone.

- Each slice of the service clock waits for a fallback read that began in it, as for [B15](../../rules/bugs/b15-lock-runs-while-cut-off.md). For age it is a read of the
  fleet committee's ledger, which brings the roster up to date.
- A step of age that is due waits for one more read, begun after it was measured. With the first rule alone, what came of age in the last slice before a cut
  still went after the order was reported.
- Limits are logged together with the roster version of the shard's ledger, so they never go back, and the status tells of them. `fleet limits` and `submit`
  exit 0 only once every shard reports that version, and otherwise 6. The other way was to stop opens on a shard that is cut off, which the promises forbid.

**Tests.** In the simulator's `cutoffs` scripts: `a_shard_that_is_cut_off_drops_nothing_once_history_is_kept_for_ever`,
`time_apart_from_the_fleet_does_not_count_towards_the_retention` and `what_comes_of_age_just_after_history_is_kept_for_ever_stays`. All three failed before.
The seeds now draw such a cut (`run/cutoffs.rs`). On processes: `new_limits_are_not_reported_while_a_shard_has_not_heard_of_them`.

**Cost.** Under a retention each leader reads the fleet two to three times a second. A trial of the same reads at 3,000 witnesses in memory took 17 packets a second per node,
against 1 when idle; that was not measured again. The time of the last read of each step does not count, so history stays a little longer.
Nothing is deleted while the fleet committee's ledger is unreadable, so a disk can fill that would have freed itself. `fleet limits` exits 6 while any shard is down.

**Left as it is.** `may_lose_history` also reads an old roster. It only decides whether a replica keeps a spare copy of a log that its leader has
already dropped, and the leader's own loss is told apart. That is by reading.

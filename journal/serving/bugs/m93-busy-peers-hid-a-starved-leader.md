# M93: busy peers hid a starved leader

**Found by** the project's [measurements](../noticing-starvation.md#why-it-was-late) of 0.8.0, where one run's worst second was 12.6 s.

**Cause.** A node was starved only if it waited for its processor three times as much as its peers, and 30 points more. Beside peers that wait for a quarter of their time, no node can reach that.

**Fix.** It is also starved once it has waited 50 points more than they do at every tick for two seconds. That gap alone had been tried, and gave eight false alarms in six runs, since it believed a reading of 100 ms.

**Cost.** A crowded machine may see more handovers. Those measurements were not repeated.

**Left.** Beside peers that wait for over half their time, no leader is called starved. They could do little better.

**Test.** `slow::beside_busy_peers_a_leader_hands_over_once_its_starvation_has_lasted`, in the simulator, failed before. It also has three short spells, which must move nothing.

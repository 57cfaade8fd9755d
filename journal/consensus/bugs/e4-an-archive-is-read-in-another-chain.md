# E4: an abandoned approval is put on another member

**Found by** a tester (a model), on the programs of 0.8.0.

**How it showed.** Bob alone sat in epoch 2, and approved a payment, which a checkpoint archived. The fleet went back, seated Carol in another epoch 2, and rotated twice more. The shard then started on its disks from the abandoned time.
Bob's payment read as approved by Carol, and clear. A read of its certificate stopped one leader after another, since her signature was not where the row placed it.

**Cause.** An archive names an epoch by its number and a voter by seat. A salvage gives a committee a new slot if its chain was abandoned, but it compared the log's epochs only with the fleet's *newest* one.
At a distance of two or more it took the chains for the same. And if the log ended in a rotation that it had not marked as witnessed, the marked parent had been freed, and nothing was compared at any distance.

**Fix.** Before it salvages, the leader looks up each committee's last marked epoch in the fleet's chain, by number. Where that epoch has been freed, the link of its child still names its hash.
The committees that differ go into the adoption's entry, as `Abandon`, so replicas stay deterministic. The old comparison stays, since old entries must replay as they did.

## Options

| Option | Verdict |
|---|---|
| Abandon every committee unless the log's witnessed head is on record | One lookup, but a fork in one committee would take the history of all the others |
| Compare the live epoch, marked or not | A rotation that the witnesses never saw would take its committee's whole history. This is now a planted bug |
| Add the fleet's older epoch to the salvage, for the old rule to compare | It needs no level, but misses the freed parent |
| Set the whole log aside | It needs no level either, and loses every committee's history |
| **Look each one up** | Chosen |

**What it cost.** One more read of the ledger for each committee in a salvage. `Abandon` is logged only at level 7, so an upgraded fleet is protected once it has raised its level.
A shard that 0.8.0 already salvaged in this way keeps its mixed archive, since nothing in it tells which rows are foreign.

**Tests.** `timelines::archives` runs both ends of the log at 0 to 4 later rotations. Without the lookup, the quiet end reads wrongly at 3 rotations. The unmarked end, which the tester had only read, gave no answer at all.
The other test checks that an approval of the live chain survives. The tester's script exits with 0.

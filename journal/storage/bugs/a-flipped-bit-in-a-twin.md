# One flipped bit in a twin made a shortened segment past repair

**Found by** `random_damage_under_load_loses_nothing`, once entries had grown by two numbers and its damage fell elsewhere.

**How it showed.** A node's last segment was cut short within a batch, and a bit of that batch's record in the twin flipped. The node would not start, and asked for a new disk. Nothing was lost, since its peers had everything.

| Option | Verdict |
|---|---|
| Let the test replace such a disk, as the random seeds do | The stop is documented, but needless here |
| **Correct one wrong byte in a twin's record, as in a segment's frames** | Chosen. It is tried on damaged stretches of up to 2 KiB, in memory; the twin is then mended from the segment as before |

**What remains.** More damage to both copies of one batch is still past repair, and that test would fail if it drew it.

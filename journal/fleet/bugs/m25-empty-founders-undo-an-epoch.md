# M25: a minority of empty disks undid an epoch after a growth

**Found by** a model that was writing a twin for [E42](e42-a-shard-stays-down.md), and shown on real processes.

**How it showed.** Five nodes grew to eleven, and the newcomers were not yet started. Three founders reported epoch 2 while the other two were down, and were then wiped. When all eleven ran, the fleet said `healthy` and showed epoch 1, though it had lost three disks of eleven.

**Cause.** A sweep that hears everyone asked only that most of the *newest* roster had kept their disks. The shard was still witnessed by the founders' roster.

**Fix.** No roster that witnesses the shard may have lost most of its disks. Just half is allowed in an older roster, since the other half meets every majority. The status then says that the fleet waits for disks, and `--accept-empty` leads out as for half the fleet.

**A second case.** A node stopped being blank once it had the fleet committee's ledger. That shard takes up a new roster first, so it could serve and clear the mark while another shard was still with the founders. A node now stays blank until it has every ledger, which a fix for unmounted disks brought at the same time.

**Cost.** Such a fleet waits for the operator, even if nothing was lost.

**A wrong step.** It first showed in the simulator, which proved nothing: no node is ever blank there.

**Tests.** `lost_founders.rs` among the tests on processes has both cases.

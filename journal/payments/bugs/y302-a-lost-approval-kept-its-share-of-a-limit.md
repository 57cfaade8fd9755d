# Y302: a lost approval kept its share of a limit

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The gate had approved 8 ETH under a limit of 15 a day, and a restore took the decision. The reference was opened again, as the manual says, and waited behind its own lost approval for the five days of that one's life (2 runs of 2).

**Cause.** A promise ended only when the gate was shown its decision's end, and the fleet had no certificate to show.

**Fix.** A promise keeps the id of its generation, and reserves only while the vault's last read shows that generation. That is safe, since the gate pays in no other, and checks the limits again when it signs. The relay gives the gate a read when a certificate is gone, and no longer counts such a decision as held.

Dropping the promise would lose the gate's knowledge that the decision was its own. Sealing `never` would refuse the reference that the manual says to open again.

**Cost.** One read a minute for a vault that has a lost promise. After the gate restarts, that promise can hold another vault's shared limit until this read.

**What is left,** by reading. A certificate that the retention drops within its generation keeps its share until its deadline. A promise of 0.10.0 has only its generation's number, which a restore can repeat.

**Tests.** The seeded thief's `lose_approvals` fails under `lost-approval-keeps-its-share`. `an_approval_that_a_restore_has_lost_holds_up_no_other` runs real processes.

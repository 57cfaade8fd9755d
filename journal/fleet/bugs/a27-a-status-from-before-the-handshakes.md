# A27: `can-stop` answered by a status that was five seconds old

**Found by** a tester, a model that did not write the code, in the fix of [A20](a20-certificates-that-clients-refuse.md). No release had it.

**How it showed.** A firewall dropped the operator's packets to one node of three. Two machines ran `can-stop N && stop`, four seconds apart. Both were told yes, and the fleet lost its majority.

**Cause.** The status was read first, and judged only once each handshake had ended or timed out.

**Fix.** It is read again after the handshakes. If that shows a further node, that one gets its handshake, and the status is read once more.

**Test.** `can_stop_knows_of_a_node_that_died_during_its_handshakes` failed before. The tester's script now passes.

**Cost.** `fleet status` and `can-stop` ask for the status twice.

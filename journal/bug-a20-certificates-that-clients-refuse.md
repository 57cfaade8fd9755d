# A20: the status passes certificates that clients refuse (open)

**Found by** a tester, a model that did not write the code, on real processes. It is what [O12](bug-o12-misleading-status.md) left.

**How it shows.** Two nodes of three have a certificate under an expired intermediate, for another host, or from another authority. `fleet status --healthy` and `can-stop` say yes. With the third stopped, every read fails.

**Cause.** A node checks only the dates of its own certificate. The commands ask one node, and pass over those whose certificate they refuse.

**Why it is open.** Checking the earliest end in the chain is one line, but it is not safe. A chain may carry an expired certificate that no client needs, and the same check decides `/readyz`, so a load balancer would drop every sound node at once.
Only a client knows its roots and the name that it dials. So the commands should shake hands with each node, and count those that they refuse. That was not tried.

**Test.** `certificates::a_fleet_is_not_healthy_while_a_node_has_a_certificate_of_another_authority` is expected to fail. It covers the third way, and reads the nodes' reports, so a fix in the commands must point it at them.

# A20: the status passed certificates that clients refuse

**Found by** a tester, a model that did not write the code, on real processes. It is what [O12](o12-misleading-status.md) left.

**How it showed.** Two nodes of three have a certificate under an expired intermediate, for another host, or from another authority. `fleet status --healthy` and `can-stop` say yes. With the third stopped, every read fails.

**Cause.** A node checks only the dates of its own certificate. The commands ask one node, and pass over those whose certificate they refuse.

**Fix.** Only a client knows its roots and the name that it dials. So both commands shake hands with each node that reports, at the addresses that a request would try, and count a certificate that they refuse.

**Not chosen.** A node could check the earliest end in its chain. But a chain may carry an expired certificate that no client needs, and the same check decides `/readyz`, so a load balancer would drop every sound node at once.

**Test.** `certificates::a_fleet_is_not_healthy_while_a_node_has_a_certificate_of_another_authority_or_host` runs both commands. It replaces the test that was expected to fail, which read the nodes' reports. No test has an expired intermediate.

**Cost.** One handshake with each node, for each status. An address that drops packets delays it by five seconds.

**Left.** For a node that the command cannot reach in that time, the node's own word stands. An operator may rightly be let through to only some nodes.

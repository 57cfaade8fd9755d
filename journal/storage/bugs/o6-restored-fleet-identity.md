# O6: a restored fleet had no identity of its own

**Found by** testers, models that did not write the code, on 0.3.0.

**How it showed.** Four ways. A fleet file with the founding keys let an old node join the restored fleet. A restored node started on an old data directory, whose log replaced the restored one,
and a removed key approved. A drill on a live node's address acknowledged approvals for the live fleet's clients. And a drill beside the live fleet gave a committee two epochs 2.

**Cause.** Every check of "is this one of ours" compared the network's id, which a restore must keep because signatures bind it. New node keys were the only difference, and were not enforced.

**Fix.** Each restore draws a random hash. It takes the place of the network's id wherever that only told fleets apart: the peers' hello, the `Quorate-Network` header, the data directory's `owner`,
and `node.peers.json`. The restore writes `owner` itself, so a disk that never ran is claimed too. It also refuses a key that the backup knows. The fork is closed by the hold of
[O8](o8-restore-forgets-later-changes.md): a restored fleet takes nothing new until the fleet committee says that it is the real one.

**Tests.** `no_fleet_takes_the_disk_of_another_that_shares_its_network`, `no_node_answers_a_client_of_another_fleet_that_shares_its_network`, `a_restore_gives_no_node_a_key_of_the_old_fleet`,
and the transport's `a_caller_with_another_key_number_or_network_is_refused`.

**Cost.** Clients of 0.3.0 cannot read the `cluster.toml` of a new restore. A fleet that an earlier release restored has no id, and goes on as before. A client that sends no `Quorate-Network` is not protected.

**Wrong guess.** We first changed only what the hello carries. But a node verified a caller's roster against the id in that hello, so on a restored fleet no lagging node would have accepted a newcomer.
A warning about an unused field showed it, and no test did.

**Rerun.** Three of the testers' cases pass. The one that forks a chain stops at the drill's rotation, which is refused.

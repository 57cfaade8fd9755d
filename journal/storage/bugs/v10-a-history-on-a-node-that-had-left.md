# V10: a history was called lost while a node that had left still held it

> Wiped voters got their checkpoint from a former replica, and never asked it for the history before that.

**Found by** a model tester, once, past the bounds of D. All voters of a shard were wiped soon after a move, and a certificate then read `interrupted`.

**How we found it again.** We ran 92 variants of a move and a wipe in the simulator. One showed it. A stand-in was down when the shard left it, so its log still made it a voter. It won the empty voters' election, gave them a checkpoint, and handed over 8 ms later.

**Cause.** A replica asked only the members, the leader and the recorded voters for its history. The stand-in was none of these any more. It kept its copy for good, since no voter ever said that it was whole.

**Fix.** A replica also asks the node that sent its checkpoint, and any node that asks for leave to drop its copy. Those come last in each round, and have no say in whether the history is lost. Nothing new is stored or sent.

| Option | Verdict |
|---|---|
| Remember each node that has been a holder during the copy | We tried this first. The stand-in led for less than a tick, so the voters called the history lost, and fetched it only once that node asked for leave |
| Ask the nodes of every earlier placement in the ledger | Each that is down would add three seconds to every round, also when a refill passes over damaged entries |

**Test.** `a_history_is_copied_from_a_node_that_has_led_its_shard_and_left_it` cuts the voters from each other, so that the stand-in wins. A first version left that to chance, and met it in one run of 30.

**Left.** In nearly all the other variants the empty voters elected one of their own first. The shard then begins anew, and the stand-in sets its log aside. Nothing is deleted, but the service does not use that log.

# Y261: a fleet that was restored into renamed zones could be led in none

**Found by** a tester, a model that did not write the code.

**How it showed.** The restored fleet kept leading zones that named none of its zones, and nothing said so.

**Cause.** The roster keeps the old nodes' entries until an order lists their stand-ins. So, by reading, the shard also refused `fleet leading-zones` for any new name, although the command had checked it against the stand-ins.

**Fix.** That command first lists the stand-ins, as every change of the roster does. The restore says that the old list does not fit, and names the command. It cannot change the list itself, since every node and client plans by the roster's signed orders.

**Cost.** The first such command in a restored fleet signs two orders.

**Test.** `a_fleet_that_is_restored_into_renamed_zones_can_be_led_in_one_of_them`.

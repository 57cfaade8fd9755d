# Y443: after an order of a shelf or of leading zones, no node could read the roster's news

> Mended. Release 0.10.0 has it too. It broke promises P1 and S with a minority of old disks, and stranded a node in plain use.

**Found by** a model tester, on real processes, in 7 runs of 7.

**How it showed.** In two ways, each only after such an order.

- Three founders grew to nine nodes, and a key was revoked. The founders then came back from their machines' snapshots. They refused the six later nodes for good, called themselves healthy, and approved a payment by the revoked key.
- One node of five was down while the others got new keys. It never joined again, and after a power cut every shard waited for it.

**Cause.** A caller that a node does not know shows it the orders since its last roster. `Order::Intent` was marked `skip_deserializing`, so that no client can send one. Serde then numbers the later variants differently for writing and for reading, and those are just these two orders. JSON goes by names, and disks and frames have a layout of their own. So only the handshake's news was hit, and news that cannot be read counts as none.

**Fix.** The variant keeps its number, and its reader refuses it. The bytes that are sent have not changed, so an upgraded node also reads the news of 0.10.0. A node that still runs 0.10.0 reads nobody's, so upgrade one that is stranded.

The only other skipped variant in the source is the last of its enum, where it shifts nothing.

**Tests.** `news_of_a_shelf_or_of_leading_zones_is_read_as_it_was_sent_and_an_intent_is_not`, and on real processes `a_founder_that_also_missed_an_order_of_leading_zones_joins_again`. Both of the tester's cases now hold, the first also with a shelf.

**Cost.** None, at any size.

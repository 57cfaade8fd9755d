# E31: a drill closed proving beside a fleet that had new keys

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** A fleet was backed up and then rekeyed. A drill of that backup closed proving while all five nodes answered at the backup's addresses, and `treasury` got two epochs 2.

**Cause.** The probe counted a node only if it showed the key that the backup lists. The command line, the restore and the node all used it.

**Fix.** The probe now asks which fleet answers. After the TLS handshake it sends a peer's hello with a fleet's id, and a node of any release says `OTHER_NETWORK` unless that is its own. So a rekeyed or revived node counts, and a stand-in or another network's node does not.

A backup does not record the id of a fleet that was itself restored. Then, and in a fleet that 0.8.0 restored, the restore and the node refuse *any* process that is not of the new fleet, and name its key.
The command line asks for each id that the roster's history shows. It now also calls the old addresses after a change of roster has listed the stand-ins, when it used to call nobody.

| Option | Verdict |
|---|---|
| Refuse any key that this fleet has never had | It needs the history where the node has none at hand, and refuses a node of another network |
| Have nodes say their fleet to any caller | The old fleet may run an earlier release |
| **Name a fleet, and read the verdict** | Chosen |

**Cost.** One refused call in the metrics of each node that is asked. `stand-ins.json` has one more field.

**Left.** Nodes that joined after the backup are at addresses that nothing here knows. If only those still run, they are not seen.

**Tests.** `drills::a_drill_cannot_close_proving_beside_a_live_fleet_that_has_new_keys` tries all three checks on real processes. `a_node_at_an_old_address_is_told_by_its_fleet_whatever_its_key` covers the other network and the unknown id.

[M26](m26-a-drill-beside-a-restored-fleet.md) found two more cases. Since then the restore and the node always refuse any other fleet.

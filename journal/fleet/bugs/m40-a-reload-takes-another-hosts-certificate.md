# M40: a reload took another host's certificate

**Found by** a tester of 0.8.0, a model that did not write the code, by reading.

**How it showed.** After SIGHUP, a node served a certificate that named another host, so clients refused it.

**Cause.** A reload checked only the dates.

**Fix.** If the running certificate covers the node's listed host, the new one must too. Otherwise clients come through a gateway, so the new one must cover the listed host or one of the old names.
Sharing any name would not do, since two machines' certificates may both name `localhost`.

**What it cost.** A new name takes a restart. A node does not know its clients' authorities, so it still takes a certificate from one that they do not trust.

**Tests.** `a_certificate_for_another_host_does_not_replace_a_working_one`, which was expected to fail, and `a_successor_keeps_the_name_that_clients_use`.

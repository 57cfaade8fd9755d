# M40: a reload takes another host's certificate

**Found by** a tester of 0.8.0, a model that did not write the code, by reading. It is open.

**How it shows.** After SIGHUP, a node serves a certificate that names another host, so clients refuse it. `fleet status` does say `certificate not valid`.

**Cause.** A reload checks only the dates.

**A fix that has not been tried.** Refuse a certificate that lacks the node's listed host if the running one has it. Clients may use another name, through a gateway, so the host alone is no test.

**Test.** `a_certificate_for_another_host_does_not_replace_a_working_one` is expected to fail.

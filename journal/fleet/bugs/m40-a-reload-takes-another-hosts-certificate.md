# M40: a reload took another host's certificate

**Found by** a tester of 0.8.0, a model that did not write the code, by reading.

**How it showed.** After SIGHUP, a node served a certificate that named another host, so clients refused it.

**Cause.** A reload checked only the dates.

**Fix.** If the running certificate covers the node's listed host, the new one must too. Otherwise clients come through a gateway, so the new one must cover the listed host or one of the old names.
Sharing any name would not do, since two machines' certificates may both name `localhost`.

**What it cost.** A new name takes a restart.

**Tests.** `a_certificate_for_another_host_does_not_replace_a_working_one`, which was expected to fail, and `a_successor_keeps_the_name_that_clients_use`.

## Another authority

A reload still took a certificate from an authority that clients do not trust.

**Fix.** Each machine has a copy of the clients' `ca.pem` beside its certificate. If that vouches for the running certificate, it must for the new one.
To require the same issuer would need no file, but public authorities change their intermediates, and a refused renewal would expire.

**Cost.** A new authority must be added to the machines' copies too.

**Test.** `a_certificate_from_another_authority_is_taken_only_once_the_machine_lists_that`.

## With no list of authorities

A node with no such file, or with one that did not vouch for its running certificate, took any.

**Fix.** It now takes only a certificate that the file vouches for, or that has an authority in common with the running one. An authority is known by its name and its key's identifier, and a self-signed certificate by its key.
A chain names its root even where it leaves the root out. So a public authority's new intermediate passes, which was the objection to comparing issuers.

**Cost.** A new root, or a self-signed certificate with a new key, takes an entry in `ca.pem` or a restart. Until then the node keeps the old certificate, and sets `quorate_reload_failed`.

**Left.** Two authorities of the same name cannot be told apart if their certificates carry no key identifiers. This guards against a mistake, and checks no signature: whoever can write these files has the node's key.

**Tests.** `nor_is_it_taken_by_a_machine_that_lists_no_authority` was expected to fail, and passes on real processes. `with_no_list_of_authorities_a_successor_must_have_one_in_common` has the cases.

# M79: a reload took two certificates that every client refuses

**Found by** a model tester of [M40](m40-a-reload-takes-another-hosts-certificate.md)'s fix, on real processes.

**How it showed.** One gave the node's address as a DNS name, and the other was only for clients. The node served either.

**Cause.** Names and addresses were compared as one list of strings, and nothing read the key's uses.

**Fix.** A name that is an address covers nothing, and a list of uses must have `serverAuth`. A start still takes any certificate, and the status then says that it is not valid.

**Test.** `a_reload_refuses_an_address_given_as_a_name_and_a_certificate_for_clients`.

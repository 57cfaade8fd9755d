# M28: The libraries' verifiers passed an approval on a departed node's receipt

**Found by** a model tester, by reading.

**How it showed.** `verify --approved` refuses a receipt by a key that the cluster file lists as retired. Python's `verify_certificate` and TypeScript's `verifyCertificate` took it. So a retired quorum, with the key from a discarded disk, could make an approval that they passed.

**Cause.** `Trust` joins present and retired keys, because an auditor needs both. Only the command line told a payer from an auditor.

**Fix.** Both libraries give the retired keys to the client core, which refuses an approval on such a receipt. `verify_audit` still takes them, as do `allow_departed` and `allowDeparted`.

**Cost.** A program that checks old approvals must pass that option, or fetch them again.

**What it does not do.** The libraries keep no state, so they know only what their cluster file says. `quorate fleet trust` updates it.

**Tests.** `test_a_client_and_its_proofs_outlive_every_founding_node` in Python, and "the verifier passes no approval that others could have made" in TypeScript.

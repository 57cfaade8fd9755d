# M55: Python's verifier passed a held approval

**Found by** a model that listed where the documents contradict each other. TypeScript was said to verify the same as Python.

**How it showed.** Given a saved approval and a chain that revokes one of its voters, `verifyCertificate` threw `Held`, and `verify_certificate` returned. A Python program that went by the outcome would pay the thief. Only a second call, which the manual's example made, told of the hold.

**Cause.** Python left the clearance to its caller.

**Fix.** `verify_certificate` asks the core for the clearance under the chain's last epoch, and raises `Held`.

**Cost.** A program that checks old records with it must pass `allow_held=True`, as `verify_audit` does.

**Test.** `test_saved_approvals.py` failed before, for a freeze and for a revocation.

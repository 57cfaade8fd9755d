# P19: `key revoke --freeze` approved a thief's freeze that accused an honest member

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** Her own review showed only a freeze. Once it had executed, it barred the thaw and advised revoking her.

**Cause.** The command approved any proposal of the same epoch, whatever its nonce said.

**Fix.** It passes over one that accuses another key, and proposes its own.

**Test.** `revoking::a_revocation_approves_no_freeze_that_accuses_another_key` failed before. The tester's script now passes.

**Cost.** Two members who revoke different keys at once no longer add up to one freeze.

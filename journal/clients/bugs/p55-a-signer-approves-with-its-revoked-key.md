# P55: A signer approved with its own revoked key

**Found by** a tester, a model that did not write the code, by the guide's steps for a stolen key.

**How it showed.** The owner's signer ran on after its key was revoked. At the thaw it approved an honest decision from before. That approval rested on a revoked key, so it was held, and no other member could vote any more.

**Cause.** The signer looked at the opener and the earlier approvers, and not at the key that was about to sign. Python's guard did the same.

**Fix.** Both hold back an approval by a revoked key. `--trust-policy` does not waive that.

**Tests.** `a_signer_whose_own_key_is_revoked_approves_nothing`, and Python's `test_a_signer_whose_own_key_is_revoked_sends_no_approval`, failed before. The tester's script now passes.

**Cost.** None. It takes no further read.

**Not changed.** The next tester removed the signer's key with `--routine` during a freeze. That key is not revoked, so it still approves what was open, and the executor holds that until a release, as it documents. To abstain for every key that has left would strand the decisions of a routine change of key.

# T18: `key revoke --reject-opened` rejected nothing once the key was out

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** Five voters, of whom three remove a key and four reject a decision. The fourth signer was told that no committee holds the key, exited 0, and the
thief's payment stayed open.

**Cause.** A committee that had revoked the key was neither listed nor planned for.

**Fix.** With `--reject-opened`, the signer's own committees that have revoked the key are planned too, for rejections alone.

**Test.** `revoking::a_signer_who_comes_after_the_key_is_out_still_rejects_what_it_opened`.

**Cost.** One more list for each key that signs.

# Z16: A stale PIN locked the token

**Found by** a tester, a model that did not write the code, with a module that counts wrong PINs in front of SoftHSM.

**How it showed.** The gate exited with 1, and its unit started it again every 2 s. A token that allows three tries was locked in 4 s.

**Cause.** A refused PIN was treated like any other fault, and the token's flags were not read.

**Fix.** A refused PIN exits with 3, which the unit does not restart. A container's runtime ignores exit codes, so the gate also never logs in while the token has `CKF_USER_PIN_FINAL_TRY`.

**Cost.** With one try left, the gate refuses even the right PIN until someone has logged in with the vendor's tool. PKCS#11 lets a token leave that flag unset, and only the exit code then protects it.

**Test.** `a_wrong_pin_never_uses_the_final_try` in [`tokens.rs`](../../../crates/quorate/tests/vaults/tokens.rs), which fails on the earlier gate. The tester's script now exits with 0. No hardware token was tried.

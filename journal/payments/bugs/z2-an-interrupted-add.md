# Z2: An interrupted `add` left an address that could not pay, or stopped the gate

**Found by** a tester, a model that did not write the code.

**How it showed.** Ctrl-C reached `quorate-gate add`, and it was run again. In 3 of 300 interruptions it then printed an address whose key could not sign, and whose first payment killed the gate 8 times in 20 s. In 111 of the 300, the gate refused to start for any vault, with "the token has two keys".

**Cause.** PKCS#11 has no transactions. SoftHSM writes the public object, then the private one, and their values last. The gate took any objects with the right label for a key.

**Fix.** An account exists only if its private key has just signed two fixed digests, and its address is recovered from those signatures. Public objects are never read, and nothing is deleted. A vault with no key that signs, or with two, is held alone. `add` holds a lock on the settings, since two at once each made a key.

| Option | Verdict |
|---|---|
| Check a signature against the public object | There may be two of those, or none, and the signatures give the key anyway |
| Delete keys that fail | A passing fault would destroy funds |
| Call a key broken once it fails in a second session too | A fault that lasts for two calls would give a funded vault a second key |
| **The same, while a throwaway key signs before and after it in that session** | Chosen. If the throwaway fails, the token is at fault, and the command exits |

**A worse case that the test found.** Its second kill destroyed the whole token. At each login SoftHSM empties and rewrites the file that holds the key to all other objects. The gate now blocks signals during a login. SIGKILL or a power cut at that instant still loses a SoftHSM token, and only its backup helps.

**Cost.** Each command has every key sign twice. A broken key stays in the token, and costs one throwaway key at each start. An operator who has two working keys for one vault must delete one with the vendor's tool.

**Tests.** [`tokens.rs`](../../../crates/quorate/tests/vaults/tokens.rs) sends `add` a signal before and after each of its writes. Four of its five tests fail on the earlier gate. The fifth, on a passing fault, guards the fix itself. Both of the tester's scripts now exit with 0.

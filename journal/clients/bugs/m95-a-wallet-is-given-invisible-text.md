# M95: a wallet is given invisible characters as text (open)

**Found by** a model that [read the specification](../../testing/a-custody-firm.md#left-as-it-is). No device was tried.

**How it shows.** A payload with a joiner, a variation selector or a tag character goes to a wallet as text, so its screen may not show all that it signs.

**Cause.** The list of characters that make a field hex lacks those.

**Why it stays.** That list is part of the signed bytes. A longer one would fail stored certificates, and every verifier of 0.8.0. It takes a second version of the domain, which was not built.
A refusal in the client would not help, since the wallet's screen is the defence against a client that lies.

**Test.** `a_wallet_is_given_no_invisible_character_as_text` is expected to fail.

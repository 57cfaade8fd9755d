# M95: a wallet was given invisible characters as text

**Found by** a model that [read the specification](../../testing/a-custody-firm.md#left-as-it-is). No device was tried.

**How it shows.** A payload with a joiner, a variation selector or a tag character goes to a wallet as text, so its screen may not show all that it signs.

**Cause.** The list of characters that make a field hex lacks those.

**Fix.** From level 7 a leader refuses a wallet's open or approval if a field that it was given as text has such a character. No certificate verifies without a node's receipt, so a client that lies cannot use the signature elsewhere.
A wallet can still reject or withdraw. Verification is unchanged, so all stored signatures hold, and a retry of what was counted gets its first answer.

We had thought that only a second version of the domain could help. That overlooked the receipt.

| Option, by reading only | Why not |
|---|---|
| A longer list, or a second version of the domain | The list is part of the signed bytes. Stored certificates would fail, or new ones in every verifier of 0.8.0 |
| A refusal in the client | The wallet's screen is the defence against a client that lies |
| Refuse such an open from any key, in a committee that has a wallet | The other members could no longer approve it without the wallet |
| Take joiners and selectors where they shape a letter or an emoji | Whether they show depends on the wallet's font |
| Refuse the approval as `invalid` | A signer, also one of 0.8.0, takes that for a fault of its own and sends the vote again. So it is `on_hold`, with the reason |

**Cost.** A wallet cannot approve text that has an emoji with a selector, or a Persian or Indic word with a joiner, unless the payload escapes those. The leader reads the payload of each wallet's open and approval once more.

**Left.** Below level 7 nothing is refused, since a leader of 0.8.0 would take a delayed copy. What was counted by then stands. Letters of two scripts can still look alike.

**Tests.** `a_wallet_neither_opens_nor_approves_text_that_it_may_not_show` and `what_a_wallet_signed_before_level_7_stands_and_verifies` in [`envelopes.rs`](../../../crates/shard/tests/rules/envelopes.rs). The first has the three texts of the expected failure that it replaces. That one demanded the longer list.

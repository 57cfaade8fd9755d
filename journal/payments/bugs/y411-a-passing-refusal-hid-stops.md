# Y411: a passing refusal made the relay skip stops for good

> The relay took any refusal of a certificate for its loss, even one of its token. It now passes over a stop only if the refusal says that it is gone.

**Found by** a tester, a model that did not write the code, on unchanged processes.

**How it showed.** While the relay searched a vault's history, the nodes refused its token for two seconds. The search passed over the rest of its page, and the relay's health was good from then on. In four runs the gate lacked 92 to 99% of the stops. After a restore, such a reference was opened again and paid.

**Cause.** `stops.rs` took every refusal for "past the retention, or lost".

**Fix.** Only `past_retention`, `interrupted`, `no_such_item` and `no_such_committee` count as gone. Any other refusal fails the search, and with it the relay's health, until it has passed. It costs nothing.

**The same mistake elsewhere,** by reading.

| Place | What it did |
|---|---|
| The relay's tracked decisions | It forgot an ended one, or left an approval alone for a minute. Mended |
| The relay's answer about a payment | It said `unsigned`, or `unknown` under a replaced record. A refusal of the token or for a limit now fails the question |
| A webhook | If the read of an event's details is `forbidden`, it sends the event with `unread` in their place. Left, since it says so |
| A watch's pins | A refusal of the token ends the attempt to pin that epoch, with a note. Left |
| An export that goes on from an earlier one | A refusal makes it doubt that nothing is missing. Left |
| The signer, the executor and the feeds | They already tell the two apart |

**Test.** `a_stop_whose_certificate_is_forbidden_for_a_while_is_not_passed_over` in [`outages.rs`](../../../crates/quorate/tests/vaults/outages.rs), on real processes. In the first case the gate now has all 500 stops, after 74 such refusals.

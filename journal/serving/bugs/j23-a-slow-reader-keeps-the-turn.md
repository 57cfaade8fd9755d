# J23: A slow reader keeps another credential's very large inbox from catching up

**Found by** reading, as the price of [J22](j22-a-turn-for-each-credential.md)'s fix. It has not been shown on real processes.

**How it shows.** A key is named in more committees than its credential's memory holds, which is thousands. Its stream needs the node's one turn. Another credential's stream keeps that by reading a little every few seconds. The first ends at each try, and its signer says so and fails its health check.

| Option | Verdict |
|---|---|
| No turn, or one for each credential | Those were J20 and J22 |
| Take the turn after a fixed time | An honest slow reader would be ended before its goal, for ever |
| List a key's committees in pages, so that a stream owes a bounded number | It needs no turn at all, and was not built. News of a committee that is yet to be listed would come before its older decisions, and new streams of a credential share one list, so a slow one would hold up the rest |
| **A line, and a tenure that doubles** | Chosen. Credentials get the turn in the order they asked. A holder that keeps the next waiting for 16 s loses it, and has twice as long next time, up to 256 s |

**Tests.** `no_credential_keeps_the_turn_from_another` failed before. `slow_readers_of_two_credentials_both_catch_up` holds the doubling.

**Cost.** A stream may wait about four minutes for each hostile credential ahead of it. A reader that needs longer than that to catch up does so only once nobody else waits.
`nor_does_it_keep_another_waiting` shows a wait of 21 s, and is expected to fail.

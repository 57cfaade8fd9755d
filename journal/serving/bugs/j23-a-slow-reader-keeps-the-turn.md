# J23: A slow reader keeps another credential's very large inbox from catching up (open)

**Found by** reading, as the price of [J22](j22-a-turn-for-each-credential.md)'s fix. It has not been shown on real processes.

**How it shows.** A key is named in more committees than its credential's memory holds, which is thousands. Its stream needs the node's one turn. Another credential's stream keeps that by reading a little every few seconds. The first ends at each try, and its signer says so and fails its health check.

**Why it is open.** The two other designs were worse: no turn was J20, and one for each credential was J22. Taking the turn by time would end an honest slow reader before its goal, for ever. A real fix lists a key's committees in pages, so that a stream owes a bounded number.

**Test.** `no_credential_keeps_the_turn_from_another` is expected to fail.

# What is open on the way to 0.9.0

> The suspected bugs, untried leads and missing checks that the known issues do not list.

The [known issues](../../docs/known-issues.md) have every open bug that has a test. This page has the rest. All testers and fixers were models. Each bug's own file also ends with what its fix left.

## Fixes that are left to try

| Bug | What could be tried |
|---|---|
| M43 | While any voter is blank, count one that was just accepted as lost too |
| M37 | One line cures it: `reckon` returns `unpassed_ms`. Nine scripts and seed 160 then fail, most because they demand service beside a fast clock in a bare majority. Safety outranks that, so each needs a replacement and a second reader |
| M29 | Have every shard wait whose replicas are mostly empty, and not only one that sees a missing mount |
| D2 | Put a hash of the outcomes into the bookmark. Then the draw in `bring_back_an_overwritten_tail` can be as wide as it first was |
| H14, E41 | Keep waiting proposals and reports on disk |
| E8, M13, M22, M40, M41, B6, B13, J29, J31, J33, H11, M32, M36, P13, T1, T14 | No cure was built for what is left of these |
| E42 | Its file argues that no safe order exists. Nobody else has checked that |
| M42 | The wait is the price of E5, but neither the status nor the error names the clocks |

## Seen, but with no test

- Seeds 550000007 and 550000342 stalled, of 1,200 on the code near `e8881fde`. A proposal stays `unsettled` for the drain's 60 s while its shard serves. By reading, it waits for a `submit_by_ms` that equals that patience. They were not traced.
- Of seeds 0 to 1,199 at `aa0e53b8`, four stall: 313, 325, 346 and 1162. In each a proposal waits while a node is down. Three show a serving leader that waits for that one of its three replicas, and the simulator leaves one clock wrong. That fits M42, but was not traced further.
- **`audit/run` does not pass.** With seed 478520, on an unoptimised build, its plan `restores` crashed in `watch_through_restarts`, since `quorate watch --json` printed a line with no `epoch`. That may be E24's new line for settled reports, which could break users' scripts too. The records of the other 21 plans broke no promise, in 1,067,743 calls under 93 faults.
- `quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` has no verdict. Its one run was stopped after 170 s.
- Parts of the independent check missed their 45 s at a load of 110 to 146 on 32 cores: the final resending in two clusters, and `crowd_a_shard` with seed 468612. Nobody has shown that the load was the cause.
- `executor::stalls::an_executor_that_is_held_up_in_one_launch…` failed once at such a load. By reading, it filled a pipe whose reader had yet to stop, so it now waits for that. The failure was not seen again, before or after.
- M29's wait is not behind level 7, so a leader of 0.8.0 does not wait. In one run of a half-upgraded fleet, an approval then read `open`.
- A newcomer without `data/new` now stays blank for about 1.3 s after `fleet add`. A power cut then stops every shard until `--accept-empty`.
- With a hung disk, a tester's probes of `/healthz` got no answer.
- A node's receipt does not name its voters in the stream `/v1/outcomes`. Rust's `Chain::verify` takes no genesis, and its `Certificate` carries no mark of a revocation.
- A fleet that an earlier release restored keeps the old names of its zones (A9).
- The reports of some early testers were lost. M7 and M10 are among their finds, and nobody can now say what those were, or whether they are fixed. The scripts of M1, M2, M4, M9 and M11 to M16 are lost too, so only the project's own tests show those fixes.

## Known only from reading

- Below level 7, B20, C19 and E6 remain. A full pardon that a leader of 0.8.0 refused can be taken after the upgrade. Dates still judge a rotation after a backup by a release before 0.8.0.
- No seed draws M29's wait, since the simulator has no blank nodes. A sweep does not wait for a voter that was removed.
- Two detached orders that enter at different nodes at one moment are judged without each other. An old write-off can hit a node that was revived, never listed, and then removed.
- A node stays blank while any of its replicas is unsure, so one lost shard can keep it from counting for orders. In a move, M9's rule records a loss if most outgoing voters are lost, though the incoming ones are whole.
- One tenant's `connections` can evict a connection that a proxy shares with another tenant.
- A restore of the same backup at other addresses is not seen when proving is closed.
- A reference that was stored in another spelling before level 7 does not bar its plain form.
- A thief who uses up a shared token's rate, and keeps reconnecting, can still shut out its other users.
- Checkpoints may starve compactions and the scrub, as they did refills. Large proofs are checked on the loop. Held approvals escape a page's bound on bytes.
- A poll over gRPC that may not wait is repeated at once, so the executor and the watch may spin as the feed did in M5.
- A carrier can put the true epoch 1 into a file of reports or opens. The review names that epoch, but does not warn that it may be old.
- A committee whose chain contradicts its pin stops a library's feed for the others. The page shows a P-256 key and its passkey as two keys.
- A policy that reads ahead without bound, and takes over 3 s a line, can still be given 256 lines of one committee.

## Not tried

- A power cut during a restore, signals to a node with a hung disk, and the Debian scripts.
- A stand-in whose reckoning of time begins while it is a learner, and a clock that is first fast and then slow.
- A shard's loss between a partial pardon and the reports that it files anew.
- Read errors, damage and lost writes within a checked record of clients.
- What the journal admits under K1, K8, A22, O11, C1, T4, T15, T21 to T23, N1 to N3, P28, P45, H27, Y15, B8, B15, J24 and U1.

## Checks that the release still needs

- A fixture of level 7, once its formats have settled.
- On the last code: a full `audit/run`, all planted bugs, 100,000 fresh seeds, and a tester's own record of clients under faults. Many planted bugs were remade and only checked to apply. Begin with `order-acknowledged-unsynced`, `order-outruns-its-fence`, `witness-no-fence` and `roll-call-asks-nobody-directly`.
- What the fixes cost together, from three pairs of `peak.toml` against 0.8.0, and a boot of 3,000 nodes. E44's marks and the room that E41 sets aside are the likeliest costs.
- The new tests in Python and TypeScript have not been run 20 times.
- The [tests and documents that gave way](tests-that-gave-way.md) are not all restored.

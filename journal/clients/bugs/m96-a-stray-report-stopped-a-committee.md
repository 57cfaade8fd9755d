# M96: One stray report stopped a committee for good

**Found by** a model tester of [M69](m69-a-shards-loss-lifted-a-hold.md)'s fix, which had brought it, on real processes.

**How it showed.** Bob of a 1-of-2 had lost his key, and Ann had once proposed to revoke it. After `finish-upgrade` her approvals were held, and no pardon could pass without Bob.

**Cause.** A hold can outlive the safeguards. So we had the upgrade and a salvage hold for every report, and took a pardon for always possible.

**Fix.** They hold only under safeguards. A rotation that leaves a committee held and without safeguards first puts a flag into the ledger, and a salvage heeds that too. The flag has the form of a report, since the witnesses already index those by committee.

**Left.** A committee with safeguards was [still stopped](m111-an-upgrade-held-a-locked-committee-for-good.md). The upgrade holds nothing for one that dropped its safeguards, or removed a reported key, before level 7.

**Test.** `without_safeguards_an_upgrade_or_a_salvage_holds_for_a_lone_report_only_once_its_key_is_removed`, in the simulator's `clearance.rs`.
`doubts::the_upgrade_holds_for_a_revocation_that_a_rival_cut_short_by_dropping_the_safeguards` is expected to fail.

**Since.** `quorate rotation unfinished` [finds what is left in the history](../../rules/recorded-holds.md), and the test that was expected to fail now checks that.

The shard now [makes that search itself](../../rules/searching-the-old-history.md), and records the hold.

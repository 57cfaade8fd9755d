# P61: `committee prove` exited 3 after a part of its chain was taken

**Found by** a tester, a model that did not write the code.

**How it showed.** Proving was closed while a chain of 501 epochs was being proved. The exit code meant "no effect", yet the committee had gone from epoch 1 to 10.

**Cause.** A shard takes one link at a time, and answers with the refusal of the first that it cannot take.

**Fix.** The command reads the live epoch before the proof, and again after an `invalid`. If the committee has moved along the chain, it says where it stands and exits 10. If it cannot read that, it exits 6.
The service answers `interrupted` in place of `invalid` once it has logged a link of the request, or has lost track of a copy. The Rust client does the same after a try with no answer. The command then asks once more, for the reason.
`unsettled` would not do: clients retry it, and would end with `invalid` all the same.

**Cost.** One more read for each chain.

**Test.** [`a_proof_that_the_closing_cuts_short_is_partly_done`](../../../crates/quorate/tests/users/restored_fleets.rs), and for the service `backups::a_proof_that_the_closing_cuts_short…` in the simulator.

**Also seen.** Proposals of proved epochs far back read `interrupted`, which means "may have run". A proposal that the backup lacks is sought by its id only in the last 64 links, which bounds the cost of a read. The manual had left that out.

# B20: a generation repeated after the documented minute off

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** The docs said that after one minute off, a fleet could start on old disks and run no request twice. The tester timed a second start 98.304 s
after the first, so that shards drew the same generations. A decision that the command line had opened and approved ran again, and was withdrawn.

**Cause.** The libraries give a request a minute, and the command line gave it ten.

**Fix.** An open or proposal that is signed to be sent at once is cut down to the libraries' minute, just before its signature. The review still shows ten minutes, as the latest
that can be signed. Stamping one minute before the review would have made a slow reader's request too late, and `key revoke` would have run out in its later committees.

**What no fix reaches.** A generation has 16 bits in the signed bytes, so two of any 65,537 starts of one disk share one. Take two schedules. In the first, a start runs a request, the disks
go back, and a second start with the same number receives it again. In the second, the power was off until that second start, and a client signs those bytes now. The nodes are in the same
state, and the second demands that the request runs. Refusing, for a minute after each restart, every request with less than a minute to go would cover the default, but it refuses valid
requests after every power cut and covers no longer window. So the exception stays, for requests whose `submit_by_ms` is still ahead at the start on old disks. Its remedy is now true.
A wider generation would make a repeat negligible, but it is part of every id and signature, so no released client could sign a request.

**Since 0.8.0,** requests sign a [wide id](../generation-ids.md) beside the number, which ends this for them.
A [read by id](../generation-ids.md#reads-by-id) no longer denies a lost item, whatever it signed.

A vote still did, while its item was in time, since it names no generation's id and looks just like one that has overtaken its open. Seed 170026369 at `06be4e2e` met that.
A restored fleet's clocks fell 15 s behind, which began a generation. Most then fell another 4 s behind, and a second restore began its generation in the same quarter of a second by those clocks.
So it drew the same number, and a vote on a lost proposal got `no_such_item`. The vote has no effect, and the proposal cannot run again, but promise F asks for `interrupted`.
[That is mended](../repeated-numbers.md), with four more faults of its kind.

**Test.** `what_the_command_line_signs_can_be_submitted_for_a_minute_at_most`, on processes. The tester's script passes: generations still repeat, and nothing runs again.

**Cost.** A token must be touched within a minute. A signer whose clock was over a minute slow got `too_late`, until [U1](../../clients/bugs/u1-slow-clock-cannot-freeze.md). A request in doubt can be retried into effect for one minute, not ten.

## Requests that sign no id

The service now does what "keep the fleet off for a minute" asked of operators. We had rejected that above, but in the wrong form, which refused every request with under a minute *to go*.
The right test is whether `submit_by_ms` is less than a minute after the generation *began*. A lost request was signed before that beginning, and a new one after it, since its client had to read the number.
So 0.7.0's clients are served at once with their defaults. The others get `on_hold`, which can clear, so a client in doubt reports nothing. Once it is too late, they get `interrupted` in place of `too_late`.

The rule holds only after an outage of 30 s, since the clock gives no number twice in less. The outage counts from the last time known to be committed, and a second restart does not end the rule.
Only the leader applies it, so old logs replay as they did. It costs an old client up to a minute after such an outage, if its items live under a minute, or for as many seconds as its clock is slow.
Our own tests were such clients: 26 failed until they signed the id or waited.

What is left needs a rollback of the fleet or a second restore, the same number, and a request that signs no id. It also needs one of these, and each has a twin.

| Case | The twin | Why the nodes must take the request there |
|---|---|---|
| The clocks went back with the disks, or the signer's was fast | The same disks and clocks after a power cut, and a client signs those bytes now | They could otherwise never serve an old client after a restart, and the upgrade itself is one |
| It had longer to be submitted, up to a day if signed by file | The same. In its last minute it is, byte for byte, a new request with the default minute | They would otherwise refuse every old client for a day after each power cut and after the upgrade |

No design closes the first. An old client signs only 16 bits that the service chooses, so two of any 65,537 starts with the same disks and clocks give it the same ones.
The second could be traded for the first. We weighed these, and built none:

| Design | Why not |
|---|---|
| A number for each three seconds, so that right clocks repeat none within a day | Machines that go back with their clocks would then repeat it nearly always. Disks that are over a day old would still need the day's refusal |
| Take no request without an id that has over a minute to go | It ends 0.7.0's signing by file, on fleets that never had a fault |
| Draw the number at random | With clocks that went back, that is the best possible. But with right clocks two restores within two hours now never collide, and would then |

A second model checked both twins, and agreed. It noted that the second is one only because 0.7.0's signing by file must keep working.

## The last fix, in 0.9.0

Both twins demand that an old client be served. We gave that up: from level 7 on, an open, proposal or enactment that signs no `generation_id` is refused as `invalid`, with a reason that says to upgrade.
That holds at once in a new network, and after `finish-upgrade` in an old one. A retry of a request that had already run still gets its result. Only the leader applies the rule, so old logs replay as they did.

**Cost.** Clients before 0.8.0 can still read, vote and pay, but cannot open or propose. A fleet that has not raised its level has the old rule and its holes, and so has one that is rolled back to before that.

**Tests.** `a_generation_that_is_drawn_again_runs_no_request_twice_that_had_over_a_minute` was expected to fail, and now finds the request refused in both generations.
`repeats::a_request_without_an_id_is_refused_once_the_level_is_raised_and_one_that_ran_is_still_answered` has the upgrade. The check of old clients runs them at level 6, and has a new fleet refuse them.

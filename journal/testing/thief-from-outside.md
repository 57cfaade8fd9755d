# Trying to get a thief paid

> A model that wrote none of the reports played a stolen key on real processes. It got the thief paid in three ways. Two are fixed, and the third is the design's own rule.

## Method

A cluster of three nodes ran one committee for each story. In each, the stolen key had opened a payment and got it approved. A story then tried six thaws that settle nothing:
by the new command line, by 0.7.0's with `--thaw-anyway`, and four with epochs that were built past Python's own checks and sent over HTTP (a proposal, an enactment, a pardon of another key, and a routine removal of the thief).
Seven payers were asked before and after the honest thaw: the executor, `decision wait` and `verify --approved` of both releases, and Python's feed. In a control with no incident, all seven paid.

The first control failed for the three payers of 0.7.0, since they cannot read an open that signs a `generation_id`. Their refusals had proved nothing. So the payment is opened by 0.7.0's client.

| Story | Before | After the fixes |
|---|---|---|
| A freeze by reports; one report and a freeze by hand; a key's report of itself | Held | Held |
| The reporter leaves in the freeze; the stolen key is replaced as routine | Held | Held |
| A revocation is withdrawn; 0.7.0's `key revoke --freeze` is left unfinished | Held | Held |
| A report comes while a thaw waits; a guardian reports, and the guardians recover | Held | Held |
| The thief reports honest keys, also again after a pardon | Held, and the honest thaw passed | The same |
| The fleet restarts; it restarts with one disk empty | Held | Held |
| A restore loses the report, with the freeze before it or after it | **Paid** by 3 of 7 payers | Held |

After the fixes, none of 90 thaws passed in these 15 stories, and none of 210 questions to a payer paid. Every honest thaw passed. A false report during a locked thaw that revokes the thief did not delay it.
Not tried here: a flood, a shard that is rebuilt from the witnesses, and gRPC by hand.

## Finds

| Find | Cause | Now |
|---|---|---|
| A thaw after a restore paid the thief | The refusal had become a warning in one client | [The service refuses it](../rules/lost-reports.md) |
| `submit revoke.json thaw.json` thawed, if the revocation was unsigned or stale. With an unsigned one it exited with 0 | The service never hears of such a revocation, and the client's check was deleted | `submit` holds the thaw back, since only it sees both |
| A watch that was new, or had lost its cursor, never told of a report that stood | It catches up from the history, which has no reports | It reads them beside its events |
| Two keys are stolen, and only the owner of one has reported the other. A thaw that revokes the first alone pays the second | Revoking a reporter ends its reports, or a thief could keep a committee frozen | Unchanged. The docs say so, and the command line warns. No rule can tell her report from a thief's |

## The changed tests

Every test of revocations and holds in 0.7.0 was compared by name with those of the redesign. Of the 28 names that are gone, most were renamed, or tested flags and client reads that no longer exist. Four tests had lost their force:

| Test | What had happened | Now |
|---|---|---|
| `a_thaw_is_refused_if_a_restore_may_have_lost_a_revocation` | It expected a warning, and was listed as weaker | It is back |
| `a_thaw_is_refused_although_a_restore_before_the_freeze_lost_the_revocation` | Deleted, and listed as weaker | It is back |
| `an_unsigned_revocation_bars_the_thaw_beside_it` | Deleted with no equal, and not listed as weaker | It is back |
| `the_advice_for_a_stale_revocation_bars_the_thaw` | Its successor did not submit a thaw | `a_revocation_that_is_refused_as_stale_bars_the_thaw_beside_it` does |

The bodies of seven of the 28 were read. The rest were judged by their names and their successors' names.

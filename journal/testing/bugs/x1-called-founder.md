# X1: a founder that was called took the true ledger, and forgot the call

**Found by** CI: `sweeps::a_founder_that_was_called_answers_nothing_beside_those_that_were_not` once gave up waiting "until it is called". A whole session's work was refused.

## How it showed

The test itself passed 316 times out of 316 on a machine with a load of 110. Its schedule, run by a script that looked at founder 0 five seconds after the call, ended in two ways:

| Runs of 32 | Founder 0 | Its `node.peers.json` |
|---|---|---|
| 31 | Stopped, because the true ledger contradicted its own | Names the callers under `later` |
| 1 | Ran on. It had not yet heard that its own new records were witnessed, so it took the true ones | Has the true roster, and no `later` |

In the second case the word `later` is in the file only for a few round trips. A test that looks every 20 ms can miss it, and then waits for ever. I did not see the test miss it, and CI's logs are gone, so that this was CI's failure is an inference.

## Cause

The test's wait was wrong, and mending only that would have uncovered a real fault. A node was silent only while `later` was not empty. Once it had learnt the roster and was then wiped,
it caught up from the founders that had not been called and **answered from their ledger**, with the true roster in its `node.peers.json`. A committee of the true fleet read `no_such_committee`.

## Fix

A node answers only the status while its list of peers has a node that its core's roster lacks. A fleet whose every disk was emptied must still begin again, so gossip asks each such node
for its roster, and one that knows no more stops counting until the next start. That is a weak read, and no poll uses it.

The test now waits for either form of the file. It asserts what it did before.

## Test

`sweeps::a_founder_that_has_known_the_later_roster_answers_nothing_beside_those_that_began_again` puts the founder in the second state on purpose. It read 404 before the fix.

## Cost

A founder of a grown fleet that lost its data turns clients away until it has the roster again. If the whole fleet goes back to before a growth, a node that restarts waits for the later nodes, as a sweep already did. Two new messages between witnesses.

## Wrong guess

I expected load to bring the failure out. It hides it: on a slow machine gossip has long told founder 0 that its records are witnessed.

# Webhooks ride on the pager

> `watch --webhook` keeps bare events in the pager's state, reads their details at each try, and names each by its content.

## The problem

The guide piped each alarm into `curl` and `grep`. That signed nothing, gave no id, and carried only alarms. Users of comparable services ask for one signed webhook over all their accounts, with who has yet to vote.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who posts | The watch | A node, which would make calls to addresses that tenants choose, and need a queue in its log |
| The queue | The pager, which already saves, retries and lets committees take turns | A second outbox with many deliveries in flight. It would be faster to a distant receiver, and would repeat all of that |
| Openings and outcomes | They wait in the line of invitations | One line for all: a majority could hide a time lock's alarm behind a flood of decisions |
| A slow receiver | The state grows, until 10,000 are refused | Pausing the watch, which delays alarms in the same way |
| Details | Read at each try | Read before the event is saved: the watch would wait for two reads an event, and a crash would repeat them |
| The id | A hash of the epoch, the change and an alarm's cause | The cursor, which all events of one catch-up share. Those would get new ids after a restart of the shard |
| Redirects | A failure | Following them: a login page answers 200, and the event would be lost |
| Signing | `ring`'s HMAC, in three lines | The `standardwebhooks` crate. The tests' receiver uses that, so the two ends share no code |

A veto's id includes the weight so far, or the second veto would be dropped as a repeat. A report's id includes its epoch. So one that is read again in a later epoch comes twice, but a new report after a pardon is never taken for a repeat.

There is no watch by prefix, since the service has no such topic. A key of weight 0 covers committees without a vote.

## What checks it

`tests/users/webhooks.rs` has a receiver on loopback that fails, redirects, hangs, and is down while the watch is killed. Another test shows that the ids of live events equal those worked out from the history.

A receiver with the Python package `standardwebhooks` 1.4.2 was also run once, on 500 decisions in 20 committees. It answered 125 tries with an error and 125 with a redirect, hung on one, and was down for a while, during which the watch was killed.
It got all 1,000 events with their references, and no signature failed. Over TLS, an unknown certificate was refused, and the events came once `SSL_CERT_FILE` named it.

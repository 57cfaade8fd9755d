# M127: the checker held that an open decision cannot lose its certificate

> A lost history took an open decision's request and left the decision, and the checker took that for a breach of F.

**Found by** the simulator, in seed 911002959 at `948f1f38` and `8cc00d0d`. A model traced it.

**How it showed.** One replica of three was down, and a decision opened. A stand-in got a checkpoint, but none of the history. The other two replicas were then rolled back, which is past the bounds of D.
The stand-in won the election. The decision's certificate read `interrupted`, and a list then showed it as open.

**Cause.** The checker assumed that only an ended decision leaves its signatures to the log. Every decision does so from its open on, and a checkpoint has only their places.
So both answers were true, and F held: the id had one epoch and no outcome, and what was lost read `interrupted`. The checker already allowed them in the other order.

**Fix.** A decision may be open after such a certificate only if it had been seen before the loss, and has no known outcome. It still fails if nothing was lost, if the item itself read `interrupted`, or if the certificate turns up.
That is narrower than the promise. An open that was never acknowledged, or whose end was rolled back, can still raise this false alarm.

**Tests.** The doctored history `a_decision_stays_open_without_its_certificate_only_if_it_was_open_before_a_loss` fails without the fix, and the seed passes with it at `8cc00d0d`.
The script `refills::an_open_decision_outlives_a_lost_history_without_its_certificate` brings that state about.

**Cost.** If a shard lost such a decision and then took its open again, this rule would no longer tell. A later read of its certificate still would.

**Left.** Such a decision stays open until its deadline, unless a vote that was signed without the certificate ends it. We first meant to advise withdrawing it, but the command line reads the certificate before any vote.
If it is approved, its certificate still reads `interrupted`.

# How a policy's document reaches those who sign

> The epoch has only a hash, so the document travels beside it: in a plan or a file, in the home, in a folder, or from the page's server. The client core refuses to back a new hash without the document. Nothing else ever needs it.

## The problem

With [the hash in the epoch](../rules/policies-and-stoppers.md), a review would say that one string of hex becomes another. Whoever drafted the rotation would be the central admin again. A transfer has the same fault, since people do not read addresses.

## Where the documents live

| Option | Verdict |
|---|---|
| The service stores them | Rejected. It is a new replicated thing with its own limits, retention and access rules, and every reader of a committee would see its counterparties |
| A transfer names its recipient, and the policy gives the address | Rejected. An edit could then send an approved payment elsewhere |
| **Anywhere, found by hash** | Chosen. A wrong document is simply not found, so no carrier is trusted |

The command line looks in the file that it signs, in `$QUORATE_HOME/policies/`, and in each `--policies` folder. It keeps what its user drafts or signs for, so the next edit shows a difference and not the whole. A library is handed documents by `add_policy`. The page asks its own server by hash, behind the token.

## The rules

- `Policies::check_change` is the one guard. It demands the new document, and that it fits the committee's rules. A founding counts as a change.
- The old document is not demanded. If it is lost, the review says so and shows all of the new one. Otherwise a lost file would freeze the policy for ever.
- A rejection, a veto, a stop, a revocation and a recovery need no document, and a folder that cannot be read does not stop a vote against.
- A whole configuration that says nothing of the policy keeps it, in a file, a plan and Python's `successor`. Every other field takes its default there. We made the exception because guardians write a recovery from nothing, in a hurry, and a vault with no policy pays nothing.
- An open signs no epoch, so a file could pair it with any policy, and call any address "Acme". Its review therefore takes the hash from an epoch that the machine has verified. A vote binds its epoch, so the file's own will do.
- A payload that claims to be a transfer and is malformed, as with two amounts, cannot be opened or approved on the command line or the page. The libraries do not parse payloads, which would cost every vote. The gate refuses it in any case.

## Seeing what happened

`decision trace` needed no new request, since a certificate already has the time of each vote. It shows the latest decision with the reference. An earlier one that was rejected or expired has freed the reference, and no index leads back to it.

The page's History reads each pinned committee's history for seven days, and keeps the person's votes. An index by voter would cost every vote a write. So it stops at 20,000 items for a committee and says so, and with over 20 committees it asks for a name.

`quorate_longest_open_seconds` walks a leader's queue of deadlines when the metrics are sampled. The head of that queue alone would be free, but a decision with a short life would hide an older one.

## The page's small faults (V27)

| Fault | Cause and cure |
|---|---|
| A proposal stayed under Waiting after the vote | The inbox keeps it while the voter could veto. The page now hides it until its wait begins |
| A read-only token hung a vote for 30 s | A browser may send twice, so every refusal that can clear was retried. The core now stops at `forbidden`. It still reports the outcome as unknown, and names the refusal in `details.refusal` |
| "Verifying…" for 30 s in an outage | It now says so after 4 s, and keeps trying |
| "From false To true", "2days", "URI malformed" | They are in words. The command line still prints `2days`, since it reads that back |
| The console's link failed after Find | It linked to the search. It now links to the item that was found |
| The console's search matches only the start of a name | Kept. A node pages names in order, so any other match reads every committee. The field and an empty result both say so |

## What it cost, and what is left

The page's WebAssembly grew from 6.8 to 7.5 MB before compression, mostly for the parser of TOML.

- `decision trace` does not show the earlier decisions that had its reference. That needs the index of references to keep them.
- The libraries cannot look up "Acme" in a policy, so `transfer` takes an address. Python has no review, and so does not put a transfer or a difference in words.
- The wait of each member has no metric. `quorate_longest_open_seconds` has no label, so the alert does not name the committee.
- V29 also asked the manual to say that the data of 0.1.0 waits for `--trust-disk`. We added nothing, since such data now goes through `cluster migrate --yes`, and the manual says that this gives the same word.

# A custody firm's jobs again, after the manual was rewritten

> A second newcomer did all four jobs without reading any source. Three needed no mend. In the fourth, the guide's payment script silently left one of two approvals unpaid.

The newcomer was a model that had written none of the project. It read the README, the manual and `--help`, and took only the names of the jobs from [the first attempt](a-custody-firm.md).
It used five local nodes of a release build of `b63dce23`, and most people had a home folder of their own.

| Job | Result | What it needed |
|---|---|---|
| Onboard 200 vaults, with nine keys and two rules | 12 commands. The list was right at the first try, though the manual has no example of one with rules | Nothing |
| Replace a leaver in all of them | 7 commands | Nothing. The successor was warned that each genesis was new to her machine, so the guide now tells her to pin them |
| Withdrawals | Two checkers approved a small one, and one rejected a large one that was opened as `small`. A Node.js backend opened a large one, which a virtual passkey approved on the page. The `standardwebhooks` library accepted the deliveries | A mend of the guide, which is below |
| A stolen key, and the auditor | Four commands in turn froze all 200, and one plan thawed them with a new key. The thief's approval was held and an honest one was paid. The CSV called the key `STOLEN` | Nothing. The guide now links to the thaw by plan, which only the reference had |

One step came from outside the manual. It says that the TypeScript client needs Rust's WebAssembly target, and this machine's way to get that was copied from `.ci/typescript`. No wallet was tried this time.

## The script that paid one of two

Two vaults each approved a withdrawal with the reference `w-1`, and one executor paid for both with the guide's `pay.sh`. It exited with 0, and had made one payment.
A reference is unique only within a committee, but the guide said to "record the reference", and its script did just that. That was right for the one committee of its example, and wrong for the many vaults of a later section.

The script now records the committee too, with a colon between the two, since no committee's name has one. `one_reference_is_paid_in_each_committee_that_approves_it` runs the guide's own text.
The page on executors said only to act once for each `id`, and now names the reference too.

## Left as it is

- A plan's review says `2 of a clause; 1 of a clause` under a line that has the names. It was clear enough only because of that line.
- `key revoke` prints a line or two for each of 200 vaults before its summary.

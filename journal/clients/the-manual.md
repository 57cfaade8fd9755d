# A manual of half the length

> What left the manual, where it went, and why it was not simply deleted.

**The problem.** The manual had 59,400 words in 25 pages. A reviewer, a model that had written none of it, could not follow sentences such as "It takes everyone to find less than its own log has marked as witnessed."
Each bug's fix had added a clause to some page, and each attempt to keep the length down had compressed the sentences. So the rule that every user needs stood beside the corner that one user in a thousand meets, in the same voice.

| Option | Result |
|---|---|
| Compress further | Earlier releases did this, and it caused the problem |
| Delete the corner cases | It would reach the length, but lose limits and formats that still hold, and that people who write a client or script a command do need |
| Keep one rule for each topic in the manual, and put its corner cases beside the code that has them | Chosen |

**What was done.** `docs/` fell to 28,600 words, and the README from 1,056 to 650. Of the 30,800 words that left, about 23,000 moved and about 8,000 were repeats or were rewritten shorter.
So the project's prose shrank by only about an eighth, and the gain is in what a newcomer must read.

- About 8,000 words describe the project's own instruments: the bench, the checker, the independent check, the fuzzers, the planted bugs and the fixtures. Each now has a README in its folder.
- About 14,000 words of corner cases went to READMEs of the crates. Most were moved as they stood, and are still dense.
- Notes on old releases went to the changelog, and results of past runs to the journal.

The pages on promises, committees, the protocols, storage, limits and the daemons were written anew, with the failure before the defence, and with the field's words: recovering for unsure, quorum read for ceiling, phase 1 of Paxos for sweep, group commit for beat and I/O thread for front.
Words that commands and the API print were kept, and the glossary maps them. Every tested transcript is unchanged.

# What a signer sees, and what a script is told

> True statements that misled a signer or a script, and what replaced them.

A review of 0.1.0 found no wrong signature, and several true statements that misled.

## "Opened by carol"

A thief opens and approves a payment, and the key is replaced. The decision still belongs to its epoch, so the review named the opener
`carol`, by then the honest key's name, and a policy that trusted carol finished the theft.

Ending such decisions in the service would break the promise that a rotation aborts nothing. Adding fields to the policy's input helps
only policies that are rewritten. So the signer itself holds an approval back if a retired key opened or approved, or the committee is
frozen. It still runs the policy, and lets a rejection through, since that is how such a decision gets ended. The cost is that a routine
rekey sends that member's open decisions to people. The committee is read again after the policy, which may take half a minute.

## The key that stalls its own removal

`key replace` approved an existing proposal of the same swap. The outgoing key could make that proposal, collect the approvals, and
withdraw it. Ignoring the old key's proposals was the obvious fix, and is wrong for a planned rekey in a 2-of-2 committee: the old key's
vote is needed, and sits on its own proposal. Each voter now approves one proposal of the old key's, and also sees that one exists which the old
key cannot withdraw.

## Invisible characters

Rust's `escape_debug` let U+3164 through, because it is a letter, and escaped Thai vowels, because they are marks. No test of one
character can be right: the same joiner is spelling in Persian and hidden in `a<ZWNJ>b`.

| Kept as it is | By |
|---|---|
| Letters, digits, punctuation, symbols and the plain space | General category, less Default_Ignorable and six blanks that no property names |
| Marks on a letter of their script, each once, up to five | Script_Extensions |
| Joiners after a virama, or between letters that would join | Combining class and joining type |
| Emoji | An exact match with a fully qualified sequence |

Two guesses failed their tests. The emoji table also finds `1` followed by a variation selector, which looks like `1`; a test that puts each
ignorable character after a digit caught it. And grapheme clusters do not hold all their marks: Burmese `ာ` is a cluster of its own.

## Exit codes

Code 3 means "no effect", and a command that sent several requests exited as its first failure. That was false for two keys, for
`--approve`, for several files and for `key replace`. No existing code was true of "some took effect and the rest never will", so it is
the new code 10.

The client library knows whether its own earlier copy is in doubt, but a second run of `submit` starts with no doubt at all, and
reported `frozen` while the first run's copy could still arrive. The retry file is now written before sending and removed on a clear
answer, so its presence carries the doubt from one run to the next, also past a kill. It cannot carry it to another machine.

## The policy's environment

Removing known secrets cannot work: the names belong to whichever key service is in use. The program gets nine harmless variables and
those that are asked for. That breaks a policy that read its settings from the environment, which seemed better than handing a parser
of strangers' payloads the token's PIN.

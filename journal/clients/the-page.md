# The page to approve on

A small server in the npm package serves static files and forwards `/v1`. It holds no secret, and the page judges nothing that the core could.

## The problem

A member with only a phone could not vote. A passkey displays nothing, so the script that asks for it decides what is signed. A node must not serve that script, and nodes refuse other origins.

## Who may read

| Option | Verdict |
|---|---|
| The server adds the cluster's token | Whoever reached the page would read every payload, unless the firm remembered to put a login before it |
| People sign in with their passkey | A newcomer has no seat to check, and the server would need sessions and a second set of scopes |
| Each person brings a token, which is passed on | **Chosen.** Scopes, quotas and withdrawal stay in the service. The server refuses to publish nodes that ask for no token |

## What is shown

The command line and the console each had their own escapes for hidden characters, and their own list of a rotation's changes. A third copy would have been the one that people sign by.
So the command line's moved into the core, and one operation, `review`, gives the page its lines, changes, warnings and buttons. Named rules reached the page with no TypeScript of their own.
The price is size: with Unicode's tables, rules and the new kinds of key, the module grew from 0.9 to 1.2 MB gzipped. A browser fetches it once.

| Choice | Why |
|---|---|
| The list shows no payload, and has no buttons | A part of a payload can mislead, and a row that moves could take a tap meant for another |
| JSON is not reformatted | A parser would drop a repeated field, which another parser might pay |
| An approval reads the committee again first | A freeze may have come while the person read. A new warning stops the signature |
| A theft is reported with one touch, as a batch | One person may share 400 vaults with the victim. The names to choose from come from verified epochs |
| Pins are geneses, and a chain is read once an item needs it | Verifying 4,000 chains at each visit would take 8,000 reads |

A device tells a passkey's public key only once, and Safari may clear a site's storage. So the page can find the key again: it has the passkey sign a random text, and tries that against the seated keys.

## What the screenshots showed

Every test had passed. At 360 pixels, three things still misled.

- A takeover that took effect on the 9th showed "Deadline: the 11th" at the top. That was the deadline for approving it, and it read as the time left to veto. It is now shown only while it can expire.
- A changed rule ran old and new together in one wrapped line. They now have a row each.
- A count read "3 of 2".

## How it was checked

Chromium has a virtual authenticator, and the main story is driven by the keyboard alone. `@simplewebauthn/server` agrees with the core on 33 of Chromium's assertions, and with the core and the service on 14 made ones, 11 of them flawed.
No physical device, real wallet, Safari or Firefox was tried.

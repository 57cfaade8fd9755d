# Z61: links and words of the page and the console mislead

> Mended in part. The console still shows a change of policy as two hashes, and the page lacks some words.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** The tester used five nodes, a gate, a relay and Chromium, and kept no script.

| Where | What it showed |
|---|---|
| A proposal in the console | A policy that replaced an address, and raised a limit from 50 to 5000 ETH, was shown as two hashes |
| A takeover on the page | It says "Vetoes 0 of 2", and not who can veto. The history lists no votes on proposals |
| The page's list | A new report of theft was missing from the banner after 9 s |
| A link with the 12 digits that the command line prints, or from the console's page of an epoch | "Expected 40 bytes (80 hex digits)" |
| A wrong or withdrawn token | The node's words about Basic authentication, or "The service has not answered in full" |
| A thaw's review, and a policy's lines | A raw line in lower case, and "in any 1day" |
| The page's history | Its rows have no amount or recipient |

The page's server also answered one request with 503 after a change of authority.

**Cause.** By reading, the nodes hold only a policy's hash, so the console has no document to compare. The banner is read once a minute. The page takes a link's id as whole. The others were not traced.

**Mended.** A link with a short id is looked up among the committee's open items, and a link to an epoch leads to Waiting. A wrong token gets plain words, and policies read "1 day". The banner is read every 3 s plus 0.3 s for each pin, which is at most three reads a second. The console says where a change of policy can be read. Later, the page came to name who can veto, and to say so when its token is withdrawn.

**Still open.** The console has no way to be given a document. The page's history has no votes on proposals, and no amounts, which would take a verified certificate for each row. A thaw's review has its raw line. The 503 was not looked at.

**Tests.** `page-payments.test.js` has the links, the vetoers and the withdrawn token, and `page.test.js` the wrong token. One in [`open-bugs.test.js`](../../../clients/typescript/test/open-bugs.test.js) asks for a vote on a proposal in the history, and is expected to fail. The other cases have none.

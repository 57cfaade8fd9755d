# E28: A browser sent a write twice, and an open that ran was called refused

**Found by** a tester, a model that did not write the code.

**How it showed.** A relay reset one connection after a POST had passed. `Committee.open` threw `Refused limit_reached` while its decision was open. In another run it threw `Refused frozen`, and the delayed copy opened after the thaw. A caller who believes a refusal opens a second decision.

**Cause.** Chromium repeats even a POST when a connection that it had kept open is reset, and `fetch` shows only the second answer. The client counted one `fetch` as one copy, and so told the core that no other could be on its way.

**Fix.** A `Connector` says whether it may send twice, and the browser's does. Each of its writes is then in doubt from the first attempt, so the core lets only a refusal stand that no copy can overtake. The page shows the reason of any other.

**Options.** The page's server could remember a nonce for each attempt, and say whether it has seen it before. But a server that has just restarted cannot know, its restart is a likely cause of the reset, and other gateways would lack it.

**Cost.** In a browser, an honest `frozen` or `limit_reached` of a write is now retried for the client's timeout, which is 30 s on the page. It then comes as `Unknown` with the code `unsettled`, and the reason in its message. Node.js is unchanged, since undici repeats no POST.

**A wrong guess.** The test first compared the error's `name`, which a bundler had changed to `_Unknown`. Programs should use `instanceof`.

**Test.** "a refusal of the browser's own second copy does not pass for the end of the first" in [in-browser.test.js](../../../clients/typescript/test/in-browser.test.js), in Chromium. The client of 0.8.0 said `refused frozen` there, of a decision that then opened.

# E46: `openMany` failed with a passkey

**Found by** a tester, a model that did not write the code.

**How it showed.** In Chromium, `openMany` of three decisions with a `Passkey` threw `OperationError: A request is already pending`. Nothing had been sent.

**Cause.** `openMany` asks for all signatures at once, and a browser allows one pending WebAuthn request.

**Fix.** All requests to a passkey wait in one line. If one fails, as when the person cancels it, those behind it fail too, so that nobody has to cancel a hundred prompts.

**Options.** `openMany` could sign in turn. That would slow a signer which calls a remote service, and would not help a program that makes two calls at once.

**Cost.** Each decision takes a touch, and all must be done within `submitWithinMs`. Otherwise the service refuses the opens as too late.

**Test.** "a passkey opens several decisions at once" in [in-browser.test.js](../../../clients/typescript/test/in-browser.test.js). It failed on 0.8.0 with the browser's error.

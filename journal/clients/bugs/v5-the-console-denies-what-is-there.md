# V5: The console denied a decision and a seat that were there

**Found by** a tester, a model that did not write the code, in a browser.

**How it showed.** A search by 12 digits came just before its open landed. The tab went on saying "no id starts with" under a fresh time, after the decision was approved. And a credential with a scope was told "No live epoch holds this key" of a key that sat outside it.

**Cause.** A miss was remembered, to spare the node hundreds of pages at each refresh. The sentence about the key claimed more than a scoped list shows.

**Fix.** Only the miss in the older history is remembered. What is open and what is new are searched at each refresh. An empty list of committees, seats, proposals or decisions says that it covers those that you may read.

**Test.** "a search by the start of an id finds a decision that opens after it" failed before. The wording has no test of its own. The tester's script covers both, and now passes.

**Cost.** A page that shows a miss reads two lists at each refresh.

# P51: The example of a Python signer lost its votes in silence

**Found by** a tester, a model that did not write the code.

**How it showed.** At ten requests a second, 19 and 22 of 24 votes came back as `limit_reached`. The stream stayed healthy, so those decisions did not come again.

**Cause.** `batch` returns a failure in its request's place, as documented, and the example ignored what it returned.

**Fix.** The example raises such a failure. The client still does not send a refused vote again.

**Test.** The example runs with the rest of that page, but none of its votes is refused there. The tester's script has a copy of the old loop, so it was not rerun.

**Cost.** None.

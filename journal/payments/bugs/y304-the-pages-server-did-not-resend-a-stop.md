# Y304: the page's server did not resend a stop

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A thief used up a shared token's one request a second. In Chromium, Stop was refused 4 to 27 times and took 2 to 20 s, while Reject passed at once (3 runs of 3).

**Cause.** The fix of Z7 let a stop past a quota at the node. The page's server has its own list of what it sends again on a connection of its own, and that lacked the stop.

**Fix.** It sends every vote again but an approval of a decision, which is the one that must not come late.

**Cost.** None.

**Test.** `a stop goes again past a used-up quota, and an approval does not`, in `page-quota.test.js`.

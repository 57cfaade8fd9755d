# P3: `sign` signed an approval that its review did not show

**Found by** a model tester of this release, which did not write the code.

**How it showed.** A member added `"approve": true` to the file of an open, and asked another to sign it. The review showed only the open, but the file gained her approval too. Release 0.3.0 does the same.

**Cause.** That flag is for a proposal, and is shown only there. `sign` obeyed it for an open as well.

**Fix.** A file that has it on anything but a proposal does not verify.

**Test.** `verdicts::a_file_cannot_ask_for_an_approval_that_its_review_does_not_show` failed without the fix.

**Cost.** None. No release writes such a file.

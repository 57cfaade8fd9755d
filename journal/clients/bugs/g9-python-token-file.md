# G9: Python refused a token file of two lines

**Found by** a tester, a model that did not write the code.

**How it showed.** While a token was being replaced as operations.md says, the command line worked and no Python client could be made.

**Cause and fix.** It took the whole file for the token. It now takes the first line, as Rust does.

**Test.** `test_the_token_is_the_first_line_of_its_file`. There is no cost.

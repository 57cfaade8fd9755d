# G9: any user could take the executor's lock

Found by a tester, a model that did not write the code.

**How it showed.** The lock had the mode 644, and whoever can read a file can lock it.

**Cause.** It is made before the state whose mode it copies, and so had the umask's.

**Fix.** It is made with 600, and an older one is narrowed to the state's mode.

**Test.** `no_other_user_can_take_the_lock` failed on the old binary. The tester's script passes, once it is made to give the genesis.

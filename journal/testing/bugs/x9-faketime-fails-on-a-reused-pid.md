# X9: Tests of wrong clocks failed now and then, on a process id that came round again

**Found by** a model that was fixing another bug: `one_wrong_clock_changes_nothing…` failed once with `faketime: sem_open: File exists`.

**Cause.** libfaketime names a semaphore after its process, and a node that is killed leaves that behind. The program `faketime` gives up if its own id names one. The bench and three tests ran that program, mostly to learn the library's path. The machine had about 500 such names, of 32,768 ids.

**Fix.** They preload the library by its path. The library goes on without a semaphore that it cannot make.

**Test.** None in the suite. By hand, in a `/dev/shm` of its own and with a name made for the process's id, the program failed as above and the preloaded library gave the shifted date.

**Cost.** `bench --faults clock` needs the library where distributions install it.

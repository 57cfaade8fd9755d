# Each test has a network of its own

> nextest starts every test in a new network namespace, so no test can take another's port.

## The problem

A test stops a node and starts it again on the same port. Meanwhile the port is free, and anything else on the machine may bind it.
Local clusters draw their ports from a cursor in the temporary folder, which keeps them apart only while they all share that file. [That failed three times](ci-side-by-side.md): beside a chroot, in tests that set `TMPDIR`, and when the cure for those, a hard link, met a mount.
Other users, and servers that ask the kernel for a port, never shared the cursor at all.

## Options

| Option | Why it won or lost |
|---|---|
| Keep the cursor, and link to it wherever `TMPDIR` changes | Each new test has to remember that |
| Give each test its own address in 127.0.0.0/8 | The commands under test use 127.0.0.1, as the manual shows them, so the product would need an option for tests |
| Call `unshare` in the tests' harness | A process with several threads cannot enter a new user namespace, and Rust runs each test on a thread |
| Cargo's `runner` setting | It would also wrap `cargo run`, whose nodes a user wants to reach. Under `cargo test` it gives one namespace to a whole program of tests |
| **A wrapper script of nextest's** | Chosen. It takes about 10 ms, so every test gets it and nobody has to mark those that need it. nextest calls the feature experimental, and `.ci/setup` installs a version in which it works |

`.ci/isolate` is that script. Root enters only a network namespace, because three tests give files to a second user, which a user namespace with one mapped user cannot do.
Any other user enters a user namespace too, under their own id. They drop its privileges once the loopback is up, so that files still refuse them as they would outside.

The links to the cursor are deleted. The cursor itself stays, since users run several local clusters too.

## The other stages

Python's tests, the console's, the chart's and the package's demo each run in one namespace for the stage. The clusters within a stage share the cursor.
The TypeScript tests stay outside, because one of them installs the package's dependencies from the registry. No other stage now uses the machine's own loopback.

## Checks

All figures are from a busy machine.

- As root, 861 of the 862 tests that start processes or servers passed in their namespaces. The other failed outside one too.
- As the user `nobody` on two cores, 88 tests passed. They included those that make namespaces of their own, fill disks and check files' owners. The whole suite was not run in that way.
- The stages of the console, the chart and the package passed. So did 550 of Python's tests. Three failed because foundings had just gained a stamp, which they did not expect yet.

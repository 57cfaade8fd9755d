# M113: the program that filled a disk took the spare room too

> A node gave its spare room back just before the disk was full. This was one of three reasons why a test failed now and then.

**Found by** a model, after CI had failed once on `disks_that_are_full_to_the_last_byte_free_themselves_under_a_retention`. The message of that failure was lost, so we cannot say which cause it had.

**How it showed.** We ran the test's script many times side by side, on a machine that was busy anyway. It failed in three ways: by this bug, by [M114](m114-expired-entries-in-the-open-segment.md), and by an open that was refused as too late.

| Stress | Runs | M113 | M114 | Too late | Failures afterwards |
|---|---:|---:|---:|---:|---:|
| None, or gaps between the opens | 32 | 0 | 0 | 0 | Not run |
| Eight runs share two cores | 16 | 1 | 0 | 0 | 0 of 48 |
| Nodes pause at random for up to 1 s | 16 | 0 | 2 | 0 | 0 of 48 |
| Pauses of up to 0.3 or 1 s, at a load of about 200 | 144 | 5 | 8 | 54 | Not run |
| Pauses of up to 4 s | 24 | 0 | 0 | 20 | 0 of 12 |
| The last megabytes are filled at 1.3 MB a second | 3 | 3 | 0 | 0 | 0 of 3 |

The runs with M114 in the fourth row were told by their free space alone. The other four runs with pauses of 4 s had freed nothing when we ended them after 70 s. In the later runs, the pauses ended 10 s after the disks were filled.
Each of the four tests of that file then passed 40 times, with 28 at once on four cores.

**Cause.** A node gave its large file back as soon as the disk was down to 1.25 times the headroom. A program that writes until its first error has not had one by then, so it took that room too.
The node then had no byte for the record of a trim, and stayed full for good. `cat` crosses that stretch in about a millisecond, unless it loses its processor there. A slow writer always won.

**Fix.** A running node gives the file back only once the free space has not fallen by an eighth of the headroom for 2 s. To wait is safe, since the file is sized for a disk with no byte left. A node that is starting does not wait.
An allocation that a signal interrupts is now repeated too. We only read that one.

| Option | Verdict |
|---|---|
| Pause the nodes while the test fills their disks | Real programs are slower than `cat`, so the test was right |
| Give it back only at the last byte | [M88](m88-a-checkpoint-waited-for-held-room.md) would return, and a writer may not yet have had its error |
| Wait until the free space does not fall at all | The node's own small writes could put a large checkpoint off for an hour |
| **Wait until it no longer falls fast** | Chosen |

**Cost.** A disk that is full to the last byte takes no writes for 2 s more.

## Only the node's own writes get the room

A program still won if it went on after its error, stood still for 2 s within the last megabytes, or wrote under 0.5 MiB a second. And a disk that never had 2.5 times its reserve free held no room at all, so a checkpoint might not fit there (K67, K110).

**Cause.** Room that is given back is anyone's, and no wait can tell whether another program has finished.

**Fix.** The node no longer gives the room back, so the wait is gone. The stores count it as free. A write that finds the disk full deletes spare files until it fits, and what it leaves is held again at once. Since holding now costs the node nothing, it holds the room whenever more than the headroom is free.
One file of the sixteen is given back for good when the disk fills, for the token and the list of peers.

| Option, by reading | Why not |
|---|---|
| Give the room back in parts, with growing waits | A program that goes on writing gets each part |
| One file that shrinks | Its length must stay zero, so that copies do not grow, and ext4 has not always punched holes past a file's end |

**Tests.** `so_they_do_beside_a_program_that_goes_on_taking_whatever_is_free` fills three real disks twice a second, and the expired history must still go. In one run of such a script, the build from before had freed nothing after 90 s. This one had after 41 s, and held all its room again. Both ran on tmpfs, and no other file system was tried.
The node's `ballast.rs` has three more. The test of a start beside a full disk used to wait until the room was given back. It now deletes that room itself, which leaves the same disk.

**Cost.** On a disk that is full to the last byte, each write that needs a new block also deletes and allocates a file. We did not time that. A nearly full disk has up to 16 MiB, and its checkpoints' room, less for other programs.

**Left.** A program that retries without any pause can win the moment between the deletion and the write, a file at a time.

## The tests asserted a speed

An open with `--life 3s` must arrive within 3 s, and the service rightly refuses a later one. The test now signs a refused open anew with twice the life, and still needs all twenty.
Four other tests of the command line and one in Python had lives of 2 to 5 s, and do the same.

The test of a start beside a full disk gave its killed nodes one second to die. `cluster start` takes a dying node for a running one, so the test now waits until they are gone. It also waits until the spare room has been given back before it takes that.

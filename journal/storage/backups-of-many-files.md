# Backups of millions of files

> Every backup failed past 62,600 files, because one request named them all. They are now named in pages, and a repeated backup reads back a share of the old one and not all of it. It still lists every file.

## The problem

The command told the node which files it already had, at 67 bytes each, and a request's body may have 4 MiB. A first backup failed too, since it sent the log's list when it turned to the witness's store. A study found that it worked with 58,178 segments and ended with `413` at 64,035. At 500 decisions a second a segment ends every 11.6 s, so that is eight days.

A backup that found nothing new also read the whole earlier backup, to be sure that it took over no rotten file. By calculation that takes 22 hours after a year at 500 a second.

## The options for the request

| Option | Why not |
|---|---|
| Raise the body's limit | It moves the wall, and lets a caller make a node hold any amount |
| Fetch the listing first, and then ask for files in pages, as the study advised | It is a second protocol. During a rolling upgrade both the command and the node would need both |
| Keep the first reply open as a lease, and send the pages beside it | A proxy that buffers replies would deadlock it |
| Name ranges of files by a digest, with no state on the node | One changed file has its whole range sent again |
| **Send the same list in pages, under a ticket** | Chosen. One page is exactly the old request, so the releases mix with no detection. The node pins and lists at the first page and only ticks off its own listing |

The command also names only the files of the node and store that it asks. The study's script now passes with 64,297 segments. The first backup took 95 s on a busy machine.

Reading the code for the next wall found three more, which are also gone. The node listed its files on the loop. It was silent while it asked the size of each, and the command gives up after 30 s. And the manifest was read through a limit of 1 GiB, which 4.8 million files reach.

## The options for reading back

| Option | Why not |
|---|---|
| Read nothing, and leave rot to `--verify` | Nobody would notice rot until a restore |
| A fixed share of the backup | It grows with age |
| Give each file a phase in a period, with no stored place | The manifest's time is taken after the reading, so files would fall between two windows |
| **1 GiB, and 16 MiB for each second since the last backup, in turn** | Chosen. A small backup is read whole, as before. The place is in a file beside the manifest, because 0.9.0 refuses a manifest with an unknown field |

Every file's size and time are still checked, and one that looks changed is read. The attack on the design asked for that, and for the longest time that rot can go unseen. That is the backup's size over 16 MiB a second, or 25 days for 36 TB. A rotten file that the new backup needs in order to open would have been blamed on the node. So after a failed attempt the command reads back the old files that the attempt opened.

On a quiet machine of 32 cores, with 5.8 GiB and nothing new, three runs in turn took 4.38, 3.73 and 3.73 s with 0.9.0, and 1.72, 1.68 and 1.75 s now. The first backups took 10.0, 12.4 and 9.3 s before, and 15.0, 11.7 and 10.5 s now. We did not trace the slowest of those.

## What is left

The listing and the manifest still have a line for each file, and both ends ask each file's size. So a backup with nothing new grows with the number of files, and the goal of 1.5 times from five weeks to a year is not met. We did not time it at a year. Asking a file's size took 3.3 µs in memory, in Python on a busy machine. For a year's 5.5 million files that is 18 s at each end, before any disk is read. The cure is a manifest in chunks that do not change, or [fewer files](costs-that-grew-with-age.md#what-is-left).

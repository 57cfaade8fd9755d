# Z32: a repeated backup succeeded over rot

**Found by** a model that tried the known suspects of 0.10.0 (K10) on real processes. It showed in three runs of four, at 1.7 GiB. It was a regression.

**How it showed.** One byte of a backup rotted, and its file kept its date. The next backup exited with 0, and its restore failed.

**Cause.** To spare the reading, 0.10.0 read back only 1 GiB and 16 MiB for each second since the last backup. Its design knew that rot could go unseen for 25 days, and the manual said so. But a backup that exits with 0 is what an operator lets the last one go for.

**Fix.** Every file that a backup takes over is read back first. That deletes the plan of turns, the file `reread`, the tracking of opened files and the attempts that did not count.

| Option, weighed by reading | Verdict |
|---|---|
| Keep the share, and exit with another code until all has been read | Every large backup would always give that code |
| An option to read everything | `--verify` is that option, and the default would stay unsafe |
| Store parity, so that a restore mends rot | It is a new format, and does not mend a file that is lost |

**Cost.** A repeated backup reads all of itself again, as in 0.9.0. The earlier design measured 3.7 to 4.4 s against 1.7 s for 5.8 GiB, and calculated 22 hours for a year at 500 decisions a second. At the 1.5 GiB a second of that measurement, 36 TB take about six hours. A shelf or a retention keeps a backup far smaller.

**Test.** `a_repeated_backup_of_any_size_replaces_a_rotten_file` takes the place of the test which demanded that little is read.

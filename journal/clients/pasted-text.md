# References and durations, as people type them

> References and durations as people paste them.

## References

The command line trimmed a byte order mark and every Unicode space from a reference, and the API did not. So the same bytes named two references, and a review had both approved.

| Option | Verdict |
|---|---|
| Trim in the API too | The reference is signed, so the service cannot change it |
| Refuse such references in the API | A request that 0.3.0 accepted would be refused when it is sent again, and a refusal must mean that it never took effect |
| Pass the bytes through the command line | A script that reads a file with a byte order mark opened `w-1` before the upgrade. Its retry afterwards would open a second reference |
| **Trim only what no reference can end in, and open none with another unseen end** | Chosen. `decision find` takes any reference that the API does |

An open that found an `interrupted` decision under its reference exited with 0, although that can never be approved. It now exits with 6. The API still gives the decision with its outcome,
since the caller needs its id to find out whether it was paid.

## Durations

`recovery_delay = "6m"` gave a guardian the committee after six minutes, and the review printed "6m". The library reads `m` as minutes and `M` as months.
A retention already refused `m`, in a parser of its own; there were four in all.

To refuse `m` only in delays would have kept `--timeout 5m` working, but would have left two rules to learn and the next long span unguarded. So there is one parser, it refuses a bare `m` in
either case, and whatever we print says `min`.

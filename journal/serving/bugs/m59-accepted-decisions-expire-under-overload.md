# M59: under overload, decisions that were accepted expired

**Found by** the project's [measurements](../load-control.md#retrying-clients-alone-on-the-machine) of 0.8.0: up to 95,000 in a run whose clients retry, against about 240 if they do not.

**Cause.** Clients send a refused open again until its deadline, and a node took one with a second to live as readily as a fresh one.

**Fix.** Once an overload lasts, a front sheds an open that has under six seconds to live. It goes on for six seconds after its last refusal for room, or the stale ones would get in as the overload ends.
Where all lives are short, it sheds those under two thirds of the longest. One that is past its deadline is not shed for that, so that its client learns that it is too late.

**What failed.** We first had Rust's client give up an open after half its life. That gained nothing, since the bench sends the same open again, as any program may. The rule had to be in the service.

Three nodes of a development build shared one core. They were offered 12,000 decisions a second of a smaller `peak.toml`, in runs of 20 s. The machine's load was 50 to 150, so only the expiries are clear of the noise.

| | Expired | Approved | Unanswered at the end |
|---|---|---|---|
| Before | 5,875; 7,551; 4,657; 5,448 | 84,985; 75,980; 76,622; 100,865 | 18,250; 15,561; 19,413; 0 |
| The client gives up | 7,948; 11,101 | 91,089; 66,910 | 14,330; 17,395 |
| **The front sheds** | 64; 32 | 69,332; 74,848 | 58,565; 29,313 |

**Test.** `an_open_with_little_life_left_is_turned_away_only_in_a_lasting_overload_and_just_after`.

**Cost.** While a credential is overloaded, and sends long lives too, none of its opens with a life under six seconds gets in. Both runs approved fewer decisions and left more requests unanswered than any before, and we did not trace that.

**Left.** A node does not know how long voters need, so slower ones can still see a retried open expire. The onset of an overload is not covered, and `measure/troubles.py` reports it again.

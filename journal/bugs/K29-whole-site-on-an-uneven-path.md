# K29. A whole site on a jittery path could miss the deadline for a stamp

**Found by** the project's own records. **Fixed.**

**It showed** in 1 to 4 of 96 plays of the story that seed 32413862 drew.

**Cause.** The pacer took the uneven wait between two chunks for airtime. The phone then seemed slow and was asked for 4 KiB, which made it seem slower. The pacer had a rule for long
paths, but learned their wait only from phones that were sure to be awake. On such a path, taking turns, none ever is.

**Fix.** A link is jittery once its chunks have come both further apart than any radio explains and eight times closer. Then every request teaches its wait, that wait is taken off each
timing, and good timings count for more. Other links are paced as before.

**What failed.** [Six earlier changes](../simulator.md#a-whole-site-on-an-uneven-path) all rested on the wait that was not being learned. Misses are too rare to go by, so these were
judged by each play's longest wait for a stamp.

| Change | Plays | Mean, s | Worst, s |
| --- | --- | --- | --- |
| None | 40 | 9.2 | 32 |
| Slow phones on a long path need not take turns | 40 | 11.4 | 41 |
| Learn the wait from every request of any far phone | 32 | 3.7 | 14, but on an even path the queue grew to 2 s |
| The fix | 192 | 4.3 | 17 |

**Tests.** `TestJitterIsNotTakenForASlowRadio`, in which 1 MB took up to 245 round trips and now takes 14, and the story `whole-site-on-an-uneven-path.txt`.

**Cost.** Requests on a jittery path are longer, so a live write may wait a second behind one. The small drill is unchanged; the full-size ones were not run again.

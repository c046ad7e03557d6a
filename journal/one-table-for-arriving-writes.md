# One table for arriving writes

## The problem

A write with no seal has six ways in: its phone, a holder, the file of either, a rescue and an import. Nine functions decided its fate, and a review found two places where they disagreed.

To learn how many more there were, 14 cases were sent down all six ways. **23 of the 84 failed on 0.8.0.**

| Case | Ways that failed | What happened |
| --- | --- | --- |
| Its twin is held, since their phone is revoked or a reader's | All six, for each | The second was dropped. |
| Its twin has a stamp and no body | Five | It was refused or dropped, or a rescue put its body under the twin's index. |
| Its twin is stamped | A rescue and an import; its phone too, once revoked | It was taken for known. |
| It has a hole, and its phone has become a reader's | A rescue | It was held, though its stamp shows that it was allowed. |

## What was built

Package `arrival` is a table of six rows over seven facts. `review.Queue` gathers the facts and holds what must be held. A way in says only who brought the write, and acts on the verdict.

A write can also be held first, and its twin reach the history later in a sealed run, which passes no gate. The held one then looked accepted. So the queue judges each held write once more when its id comes into the history.

## Options

| Option | Outcome |
| --- | --- |
| Mend the two known places | Not built. It would have left 19 or more of the 23. |
| Compare every known write with its stored body | Kept for files and rescues. On a link the times are compared first, since a failover resends thousands whose pages are on the disk. |
| Feed a rescue to a server in memory | Not built. The rescue asks the same queue, which gives the same verdicts for much less change. |

## Wrong guesses

- A rescue stamps in a made-up term that no roster has, so its own stamps were not "provable", and a write on two phones was stamped twice. Two existing tests caught that.
- Treating every differing write as a twin put proved forgeries up for review. What a sound server has shown to be forged is now refused.

## Twins that pass no gate

A replacement that has not yet recovered a write knows nothing under its id, so the table rightly says to stamp its twin. Once both were in the history, the later passed for a second stamp, and was in no chart though its phone had been told that it was safe.
The server and the rescue now compare each second stamp with the first, and hold one that differs. A server does that after its rebuild, two pages at a time, so it can say `whole` just before the exception appears.
`TestATwinThatAServerStampedBeforeItHadTheFirstIsHeldForReview` failed before.

# N1132, N1133: a written-off phone that comes back

**Found by** an independent tester (a model), on the real programs.

**N1132.** A phone was written off, turned up and went back to work. Its next dose, given out of reach, was plainly due on a colleague's app and through the API. 0.7.0 has this too.
A write-off never ended by itself, and nothing waits for such a phone.

**Fix.** The server undoes the write-off, just as an operator would, once the phone has a new write. That is one that it sends unasked, or one that is dated in the last hour and after this server wrote it off.

| Other option, not built | Why not |
| --- | --- |
| End it when the phone connects | A found phone that only hands in its records, and goes into a drawer, would be waited for again. |
| Wait for it only in the rule for doses | Doses would be in doubt for a phone that the status shows as written off. |

**What failed.** The first try looked only at what the phone sent itself, and missed a write made before its return. A hub can hand that in first.

**Cost.** The roster does not date a write-off, so a later server also takes a write of the last hour from before it for a new one. A phone that is written off while staff still use it does not stay so: revoke or retire it. Until its first new write, a returned phone looks like one that was only emptied, and a dose that it then gives out of reach is not allowed for.

**N1133.** A second write-off said "Wrote off" and recorded nothing, so charts stayed marked for records that had been lost while they awaited review. This came with the fix of N921.
It is now recorded again for any phone whose writes go to review.

**Tests.** `TestAWrittenOffPhoneIsWaitedForOnceItIsBackAtWork`, and `TestAReplacementKnowsWhichChartsAwaitedReview`, which no longer undoes the first write-off. Both failed before.

# N716: struck task stands elsewhere

- **Found by:** the judge of drawn journeys, and a review.
- **How it showed:** A task that staff had struck stood at another site with no alert. A phone's referrals ignored records under review.
- **Cause:** The struck record was a restatement, and the earlier stay's still stood, so the next file restated it and the correction never travelled. The judge's seeds 229208 and 227382 had stopped failing once tourniquets outlasted a stay, and failed again with another kind of task. The phone knew nothing of the review queue.
- **Fix:** A task or a set of signs is struck if its last statement is. A phone allows for held records, both in the files that it makes and in choosing a wristband. With no server, a wristband that another phone gives out meanwhile can still be shared, with an alert: neither phone can know.
- **Test:** `TestWhatStaffStruckInALaterStayIsNotBroughtBack`, `TestDrawnJourneysWithTasksThatEndWithTheirStay`, `TestAPhonesReferralsAllowForRecordsUnderReview`.
- **Cost:** None.

## A wristband that is given out meanwhile

| Option | Verdict |
| --- | --- |
| Always add a suffix with no server | Built and dropped. It changes the wristband of every patient who is taken in during an outage (`TestAReferralKeepsItsWristbandOnlyIfThatIsKnownToBeUnused` fails), so the band that they wear names no chart. It does not end the fault either: with a server, a phone that is out of reach can do the same. |
| Raise an alert once both records meet | Kept. The phone that takes the file in has the same records whether or not another has used the number. |

Trying other routes found one with no alert. A patient's second wristband is joined to their chart if it is unused, so a stranger who was given that one was merged in silence. It is now raised too (`TestASecondWristbandThatAnotherPhoneUsedMeanwhileIsRaised`).

## A sender's slow clock

A first file from a clock that is three hours slow is the same, byte for byte, as one that took three hours longer on the road. Doubting every file that is over 30 minutes old would doubt nearly all. So that cannot be fixed.

A patient who comes back does bring evidence: the sender took in this site's file before that was made. That now has a notice and an alert (`TestASendersSlowClockIsRaisedWhereAnEarlierFileShowsIt`). A third site's file is no evidence, since either clock may be the wrong one.

Staff now [confirm each next dose](../referred-orders.md#the-next-dose-is-confirmed-and-stays-late) (`TestAFirstFileFromASlowClockMakesNoDoseDueOnceStaffHaveAnswered`). The wristband that is given out meanwhile stands under its promise, and `TestAWristbandThatAnotherPhoneUsedMeanwhileIsRaised` asserts its alert.

# N2350. A referral gave an infusion's older rate the time of its latest

**Found by** the referrals' soak, in one story of 6,000 (7100351).

**It showed** as heparin that ran at 17 units/h on the receiver's chart, where the sender had it at 5.

**Cause.** Two sites had recorded the pump a minute apart, under two courses, and the later record had been filed under the other's order. A referral moves a course's last dose up to the time from which its order has been running, since a FHIR dose that resumes an infusion may give the time of its first start. Here that time was the other course's dose's. The two then tied at the receiver, and the older rate won.

**Fix.** A dose is moved only if it is the last under its order, and so is the one that set that time.

**A wrong guess.** That the receiver had failed to adopt the sender's last dose. It had adopted it.

**Test.** That story is now among those that `TestDrawnJourneysCarryOrdersAndVitalSigns` always plays.

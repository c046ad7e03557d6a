# X15. A decided hazard leaves no trace

**Found by** an independent tester (a model). After Decide, the Summary showed incompatible blood as an ordinary transfusion.

**Cause.** The fold kept the hazard and its decision, but every screen showed only open alerts. A referral's file had the same gap even before a decision: the receiver has no chart of the unit, and so found nothing wrong.

**Fix.** The Summary and the handover sheet give each decided hazard with its decision. The chart shows the hazard under the decision's line. A referred transfusion has `referred_hazards`, which are kinds and not sentences, so that the receiver reads them in their own language.

**Tests.** `charts.test.js`, and `TestAReferralTellsOfWrongBlood`.

**Cost.** Longer papers for those patients.

# M4. A dose looks signed by another carer

**Found by** an independent tester (a model). A dose that Amina typed in Bea's name showed only Bea. Papers and referrals also dropped "no PIN".

**Cause.** The record had both facts, but each screen built its own byline, and a referral carried only `by`.

**Fix.** `Record.Signature` serves the chart and the papers. A referral's lines have `recorder` and `no_pin`. The Summary now says who gave each drug's last dose.

**Test.** `charts.test.js`.

**Missed at first.** Alerts and warnings still named only who gave the care. They now name who typed it too (`TestAnAlertNamesWhoTypedADoseForAnother`).

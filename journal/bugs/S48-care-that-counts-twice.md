# S48: exports and papers counted some care twice

Found by an independent tester (a model).

**How it showed.** A unit that was recorded again for a reaction was two transfusions in FHIR, and two unmarked lines in the CSV and on paper. Vital signs that came back with a referral were two readings. A receiver's paper called the sender's doses "here".

**Cause.** Only the fluid balance read the chart's mark on a restated transfusion, and vital signs had none. The paper counted copies of doses.

**Fix.** `Amendments` carries the mark, for both kinds. A marked record's line says "counted once, in another record", and in FHIR it is a document. A referral takes the mark with it. The paper counts only this site's doses, and still shows the last from any site.

**Tests.** `TestAUnitThatIsRecordedTwiceIsOneTransfusion`, `TestVitalSignsThatAReferralStatesAgainAreOneReading`, `TestAUnitThatIsRecordedTwiceIsMarkedAtEachSite`, `TestPaperDatesAndCountsCareAsTheChartDoes`.

**Cost.** Such a record's resource changes type between an earlier export and a new one.

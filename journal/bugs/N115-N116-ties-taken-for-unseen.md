# N115 and N116. The app's writes did not say that they had seen what their chart showed

**Found by** an independent tester (a model). The fixes of N22 and N31 had caused them.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N115 | Splitting a chart of over 16 records gave the other person its allergies, and withheld its group. | A write named only what all its charts had shown, and a new wristband has shown nothing. So it named 16 records, one by one. | A split goes by the chart that it divides. Where it still cannot name all, doubted records, registrations and allergies come first. | `TestASplitOfABusyChartHasSeenAllThatItShowed` |
| N116 | A merge by someone with the split on her screen counted as unaware of it. So did any note, operation or reading, once the split was over eight terms old. | Only some kinds of write named a chart's splits. A chart that was not in use vouched for nothing after its last record. | Every write on a patient names them. A chart that is known to be whole vouches as far as the list does. | `TestAMergeHasSeenTheSplitThatItsChartShowed`, `TestAnyWriteHasSeenASplitOfManyTermsAgo` |

**The same, by another way.** A phone that had let old readings go could not name them, and Sort could not list them. A reading from before one that the split had seen is no longer doubted: `TestASplitDoesNotDoubtTheOldReadingsThatItsPhoneHadLetGo`.

**What a program's phone does.** It names a split of over eight terms ago only in a write that says who or where the patient is. Its other writes can raise `unsorted` needlessly, as the manual says of any alert.

**Cost.** Each write in the app reads its patient's chart.

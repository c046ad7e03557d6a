# T7: a chart lacked its hazard of wrong blood, and said that nothing was missing

An independent tester (a model) found it on 0.7.0. The bag's receipt was in an old page that had not come back.

**Cause.** A chart and its row were judged by the patient's own chains. Bags were read with no standing, and their pages were not hurried.

**Fix.** A bag that may lack anything is read with its standing. Unless a snapshot gives its essentials, the patient's chart is `partial` and says why, the row has `may_lack`, and the bag's pages go first.

Giving the patient the bag's state was not built: a plain read would then be refused, allergies and all, for want of a receipt. Only `?complete` is.

**Cost.** In a rebuild, each bag that lacks records takes a turn on the server's thread, where all of a chart's bags took one. That was not timed.

**Test.** `TestAChartSaysThatItsBloodCouldNotBeChecked`.

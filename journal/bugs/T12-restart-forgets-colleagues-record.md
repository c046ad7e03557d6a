# A restart forgot a colleague's allergy

**Found by.** An independent tester (a model).

**How it showed.** In an outage, an allergy that the app had shown was gone after it was closed and opened.

**Cause.** Saves were 15 s or more apart, and never made under a form, since the engine's runs were thought to give everything again.

**Fix.** Each post and each own write is stored as a small record of its own, and synced in the same turn. A start files those again, and a save deletes them.

Flushing the chart, as own writes did, was not enough: a new patient has no stored card, so would be on no board. A full save for each post would write every card. Since the store is now synced often, changes to charts wait in memory for the save that stores their cards.

**Test.** `TestColleaguesRecordsThatWereShownOutliveAPowerCut` and `TestAChartIsNotStoredCutUnderACardThatClaimsItAll`.

**Cost.** In an outage, up to one more sync for each turn of work.

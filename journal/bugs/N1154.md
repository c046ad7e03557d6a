# N1154: a FHIR order with ordinary words in its text was in doubt

**Found by** an independent tester (a model). The fix that stopped a timing in words from being dropped caused it.

**How it showed.** "5 mg as needed for pain" or "Take with food", beside a structured timing, gave an order of unknown shape and an alert.

**Cause.** Any word that had not been read from the structure was taken for a possible timing.

**Fix.** Common words for how and why a drug is given are known to say nothing of when (drugs/fhirtiming.go). A word for why counts only in an order that is marked as needed.

**Rejected.** Listing the words of timing instead. One that the list lacked, in any language, would turn a course into a single dose in
silence. As it is, a word that is not listed still costs an alert, and the order is shown as it was written.

**Test.** `TestAFHIROrdersWordsAreNeverDropped`.

**Also tried.** A regular expression for "over 5 minutes" made the app 0.1 MB larger, so the words are matched.

**The first fix did harm.** It took words for why in any order. A second tester showed that diazepam "10 mg for seizure over 5
minutes" was then one dose, due now.

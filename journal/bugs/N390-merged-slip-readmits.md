# N390. Merging a slip from the last stay made the next triage or order readmit

**Found by** an independent tester (a model). A reading from before the discharge was typed under a mistyped number, and merged. An order of drugs to take home, or the stay's paper triage, then readmitted the patient. It came from the fix of N374.

**Cause.** Whether a tag was first used since the discharge went by when its first record was typed, not by its time of care.

**Fix.** A tag whose first record is dated before the discharge is the last stay's. That needs a discharge with a time.

**Undone in part.** At first a record over six hours before a discharge with no time counted too. The next tester showed that this took a red patient off the boards with no alert,
which is worse than readmitting one. That case of the test became N394, and the tester's case took its place.

**Not done.** Leaving out every triage that is typed amid paperwork would also drop real returns, with no alert.

**Test.** `TestMergingASlipFromTheLastStayBeginsNoOther`.

**Cost.** Only the tag's first record is weighed, since the boards read no other readings. A slip with no time still counts as a return.

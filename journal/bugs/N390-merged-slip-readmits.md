# N390. Merging a slip from the last stay made the next triage or order readmit

**Found by** an independent tester (a model). A reading from before the discharge was typed under a mistyped number, and merged. An order of drugs to take home, or the stay's paper triage, then readmitted the patient. It came from the fix of N374.

**Cause.** Whether a tag was first used since the discharge went by when its first record was typed, not by its time of care.

**Fix.** A tag whose first record is dated before the discharge is the last stay's. If the discharge has no time, the record must be over six hours before it, since it may have been forgotten until the patient came back.

**Not done.** Leaving out every triage that is typed amid paperwork would also drop real returns, with no alert.

**Test.** `TestMergingASlipFromTheLastStayBeginsNoOther`.

**Cost.** Only the tag's first record is weighed, since the boards read no other readings. A slip with no time still counts as a return.

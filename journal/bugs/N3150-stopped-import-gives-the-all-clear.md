# N3150. An import that had stopped left charts that gave the all-clear

**Found by** a review of every act of many writes, after S1 and S2.

**It showed** in a test that cut an import's stream. An app said "Nothing is missing" of a chart whose allergy had not come, and did not doubt its order.
If the import stopped just before a rescue's unsent writes, the server knew of no gap either.

**Cause.** Apps and orders went by the record that an import writes at its end. The record at its start named only positions, and an unsent write has none.

**Fix.** An import that has begun and not ended counts as having a gap at its very end. The record at its start also names the file's unsent writes and those for review, by id, and each gap closes when its write comes.

**Tests.** `TestAnImportThatHasStoppedGivesNoAllClearAndCallsNoDoseDue`, `TestAnImportThatStopsBeforeARescuesUnsentWritesSaysThatItLacksThem`.

**Cost.** Orders from before the file's end are in doubt while an import runs. A rescue's import adds one record to the roster for each 200 ranges of such writes.

**What was left** is [N3754](N3754-renumbered-import-gives-the-all-clear.md).

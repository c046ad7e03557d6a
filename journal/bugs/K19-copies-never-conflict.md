# K19. Two devices with one phone's key never conflicted

**Found by** the project's own records.

**Ending.** Fixed.

**It showed** as one device's green triage replacing the other's red, with no alert.

**Cause.** A phone's writes from before a restart may be in no `seen`, so the fold took all of one phone's earlier writes as seen.

**Fix.** Once the roster shows that a phone has been copied or restored, a write of another boot counts as seen only if `seen` names it, or the link between the boots does.

**The other half**, a dose that arrives just before the tap, did not show: the app leaves out of `seen` whatever staff have not been shown (`TestADoseThatWasNeverShownIsNotClaimedAsSeen`). The journal's note was out of date.

**Test.** `TestTwoDevicesWithOnePhonesKeyConflict`.

**Cost.** Such a phone can raise a needless alert against itself, across two restarts with no server. Stored charts can gain one.

**What that left, since fixed.** An import lost the dispute, since an export did not say that the phone had been copied. A line now has `author_copied`, and the import puts that on the roster.
Test: `TestTwoCopiesOfOnePhoneStillConflictAfterAnImport`. An export that an earlier release made does not say, and nothing in it tells a copy from a restart.

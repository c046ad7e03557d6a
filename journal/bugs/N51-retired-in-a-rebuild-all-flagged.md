# N51. A retired phone's safe records were all flagged

**Found by** an independent tester (a model).

**It showed** when the server died as a leaver erased itself, and the leaver reached the replacement before the shift that had its records.

**Cause.** The retirement's end trusted only the positions that were known by then, and an erased phone tells of none.

**Fix.** It trusts all of every earlier term.

**Test.** `TestARetirementThatEndsInARebuildFlagsNoEarlierRecord`.

**Cost.** What a copy of that phone hands to an older leader, while two lead, is not flagged.

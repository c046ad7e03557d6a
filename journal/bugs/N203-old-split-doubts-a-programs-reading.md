# N203. An old split doubts a command-line phone's readings and doses

**Open. Found by** the project's own records, as what the fix of N116 had left.

**It shows** as a needless `unsorted`, once a split is over eight terms old.

**Cause.** Such a write names only the last eight terms, so the fold cannot tell whether its author had the split.

**No fix was tried.** Believing every such write would hide the alert where a phone really lacked the split. The phone would have to name it, as the app does.

**Test.** `TestAReadingWithNoBasisIsNotDoubtedByASplitOfManyTermsAgo`, expected to fail. It cuts the write's terms by hand, so a fix in the phone needs another.

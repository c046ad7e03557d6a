# N203. An old split doubted a command-line phone's readings and doses

**Found by** the project's own records, as what the fix of N116 had left.

**It showed** as a needless `unsorted`, once a split was over eight terms old. A triage raised it too after a merge that had been undone as long ago.

**Cause.** Such a write named only the last eight terms, and old records of related kinds. A triage named an old merge, and not its correction.

**Fix.** Every write of such a phone names its key's merges, splits and corrections, as far as the phone holds them and the write has room.

**Not chosen.** Believing every such write. That would hide the alert where a phone really lacked the split.

**Test.** `TestAProgramHasSeenASplitOrAnUndoneMergeOfManyTermsAgo`, with real phones. It replaces one that cut a write's terms by hand, which no fix in the phone could pass.

**Cost.** A boot's first write of any kind reads the indexes of old terms, where only some kinds did. Stored writes read as before.

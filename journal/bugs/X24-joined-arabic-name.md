# X24. A joined Arabic name is another name

**Found by** an independent tester (a model). عبدالله did not find عبد الله, and the two on one wristband were taken for two people.

**Cause.** Names were compared word by word.

**Fix.** Searches and comparisons also try the name with its particles joined. The same holds for their usual Latin spellings.

**Not taken.** Ignoring every space, since "Ali" would then find "Maria Lin".

**Test.** `TestAnArabicNameIsTheSameJoinedOrApart`. A model wrote the list of particles, and no speaker has checked it.

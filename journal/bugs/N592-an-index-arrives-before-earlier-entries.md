# N592. A keeper was shown a position before an earlier one

**Found by** the soak, at seed 3230345: once in about 5,000 schedules.

**It showed** as a phone that had stored entry 66 of a term, with no index of entry 65, which fewer than three phones could name. That breaks invariant 3.
It lasted until the next message. Had the server died just then, with that index on no surviving phone, the replacement would have listed a gap and not known whose it was.

**Cause.** The keeper was being sent an old page, and entries 65 and 67. It was owed the index of 66. All the owed index went in the first message, which was the old page's,
and that index left out whatever the later messages would bring. Syncs, large bodies and mirrors sent their index ahead in the same way.

**Fix.** Each message of copies has only the index that its own entries need, which costs no bytes. Where an index does go ahead, it includes the entries that it would pass over.
Doing that for copies too would be one rule, but would send much of a backlog's index twice.

**Tests.** `TestCopiesOfTwoPagesNeverShowAPositionBeforeAnEarlierOne` and `TestAnIndexThatGoesAheadSkipsNoPosition`.

**Perhaps seen on real processes too.** On a build without this fix, the independent check lost a server a second into its term. The next listed one unnamed gap, at 2402, with every phone heard.
The index of 2403 had survived, though its author had had no receipt. This fault would leave just that, but 100 simulated runs of a similar story repeated it neither before nor after the fix.

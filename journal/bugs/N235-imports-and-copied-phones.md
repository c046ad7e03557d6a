# N235. An import marked an honest phone as copied, and a rescue missed one that was

**Found by** an independent tester (a model). N162's fix caused the first.

**It showed** as old triages in dispute, once a damaged phone's unsent writes had been imported as the manual says. And after a move by rescue files, a replaced handset's green undid the red with no alert.

**Cause.** A line had no link to its phone's earlier starts, so each first event looked like the start of another disk. And a rescue took "copied" only from the roster.

**Fix.** `phone export` writes the link as `after`, and a site that has that phone restores it. A rescue also marks the phones whose events fork.

**Tests.** `e2e/rescuedboots_test.go`.

**What failed first.** That alone. A second tester showed the same mark after importing a server's own export, and on every former phone at a second rescue.
So two beginnings no longer count as a fork: only two starts that go on from one event do.

**That missed a backup from before a phone's first write,** which has no such event, as 0.5.0 did. The cause was that an import looked like a beginning.
So an import now gives a first event with no link a mark in its place, `event.Unlinked`, and `phone export` says when a write really is its disk's first.
What earlier releases imported has no mark, so each term's opening says whether its imports do. Two unmarked beginnings are a fork if either is in such a term, or is unsent in a rescue.
That goes by the history and the roster alone, so it holds though no one server stamped both.

**Tests of that.** `TestAFileShowsACopyThatWasMadeBeforeThePhonesFirstWrite`, the one after it, `TestTwoBeginningsAreAForkUnlessEitherMayBeAnImport`, and two more in `e2e/rescuedboots_test.go`.

**Cost.** Roster key 110, three bytes in each term. A phone that has lost every trace of its last write begins again, and is marked too.

**What cannot be told.** Two beginnings that 0.5.0 or earlier stamped are the same bytes as one beginning and an import, which the manual asked for. They stay as they read then.

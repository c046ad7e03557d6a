# N235. An import marked an honest phone as copied, and a rescue missed one that was

**Found by** an independent tester (a model). N162's fix caused the first.

**It showed** as old triages in dispute, once a damaged phone's unsent writes had been imported as the manual says. And after a move by rescue files, a replaced handset's green undid the red with no alert.

**Cause.** A line had no link to its phone's earlier starts, so each first event looked like the start of another disk. And a rescue took "copied" only from the roster.

**Fix.** `phone export` writes the link as `after`, and a site that has that phone restores it. A rescue also marks the phones whose events fork.

**Tests.** `e2e/rescuedboots_test.go`.

**What failed first.** That alone. A second tester showed the same mark after importing a server's own export, and on every former phone at a second rescue.
So two beginnings no longer count as a fork: only two starts that go on from one event do.

**Still open.** A backup from before a phone's first write has no such event. `TestAFileShowsACopyThatWasMadeBeforeThePhonesFirstWrite` is expected to fail. 0.5.0 missed that too.

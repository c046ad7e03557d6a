# R38: an adapter, a clock and a tie

**Found by** a review of the project's records.

**An adapter that returned within a second (fixed).** Its multicast membership had ended, but it had the same index and address, so no check saw a change. The announcer now also looks at whether each adapter is still in the group.
That sends nothing, and costs one more question to the system each second. A new step of `TestAnAnnouncementOutlivesItsAdapter` was seen to fail without it. Only Linux was tried.

**An outside dose at a server that has heard no phone (no fix is possible).** Take a last stamp of noon, and a clock that says 10:00. In one history the earlier server was two hours fast. In the other this one is two hours slow.
The disk, the clock and the request are the same in both, so any rule mistimes the dose in one. The server goes by the later time, which never makes the next dose due early.

**Ties between two lone phones (fixed).** Every write with no server now has `NoServer`, so the fold orders it by edges and clocks, and not by which phone was stamped first.
[The first attempt](../edges-in-the-fold.md) had tipped a test of a rebuild's bytes over its limit, and that test now passes with the flag. The test is `TestALonePhonesWriteSaysThatItHadNoServer`.

# N4500. A server's restart forgot which writes needed a second ward

**Found by** an independent tester (a model). **Fixed.**

**How it showed.** One ward saved 40 writes while the other's phones slept, and the server was restarted or replaced. The other ward woke, and 41 s later still lacked about half of them. Losing the server and the first ward then lost those.

**Cause.** The fix of [N4355](N4355-a-return-saves-in-one-ward.md) kept its list in memory. A phone that has been away for under a sync period does not sync as it connects.

**Fix.** For ten minutes after a start, the server works that list out from the phones' reports. An entry whose three keepers are in one ward is copied at once. One with fewer known keepers, or a recent one with none, is copied once the rebuild is over, to a ward that has never had it.

**Not chosen.** To count wards in the census for ever. At a full site a sync releases the fourth copy, and the census would send it again.

**Test.** `TestWhatWasSavedInOneWardReachesAnotherWhenThatAnswers`, which failed before.

**Cost.** In those ten minutes, a pass over the phones' holdings twice a second, while reports are coming in. To do it regardless doubled an idle server's work at a site with many gaps, which a test caught. A recent entry whose keeper in the other ward is asleep may get a copy that it did not need, a few minutes before a sync would have sent it.

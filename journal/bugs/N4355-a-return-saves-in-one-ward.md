# N4355. A server's return saved the waiting writes in one ward

**Found by** an independent tester (a model).

**How it showed.** After a restart, a pause or a replacement, losing the server and one ward lost saved writes: 1 to 18 in ordinary runs, and 104 of 228 if the other ward's phones came back 2.5 s later. Those writes had been copied in two wards during the outage.

**Cause.** Keepers are chosen among the phones that have answered. In a new term the first three may all be of one ward. The other wards then dropped their carried copies, as the writes were safe, and nothing copied them again until a sync.

**Fix.** The server remembers what became safe in one ward, and gives it a fourth keeper within half a second of another ward's answering. It does so in a rebuild too.

**What was not chosen.** To hold back `safe` until a second ward answers would stop all saving at a site where one ward works alone. The census of copies could mend it across restarts, but it does not run while history is being fetched, which is when this happens.

**Left.** The list was in memory, and had no pictures: see [N4500](N4500-second-ward-forgotten-at-a-restart.md) and [N4501](N4501-a-picture-stays-in-one-ward.md).

**Test.** `TestAWardThatAnswersLateIsGivenWhatWasSavedWithoutIt`. The tester's script showed none in one ward in 1,911 saved writes, over nine restarts.

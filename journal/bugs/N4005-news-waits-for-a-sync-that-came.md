# After news, an app waited for a sync that had already come

**Found by** a review of `raid-in-the-dark`, which took two minutes longer to play than before, four times of four.

**How it showed.** The drill's apps never finished opening, and it went on without other wards' summaries. My first guess, from a count of copies, was that spreading had broken. That count was from after the raid.

**Cause.** Once news has come, an app leaves other wards' charts to the next sync. It knew a sync only by a later time of day, and the drill's calendar stands while apps open. News now comes with the first list, so they all waited.

**Fix.** The app remembers the news's positions, and stops waiting once it has read those. With that, the same site's apps opened in a few seconds.

**Test.** `TestNewsIsNotAheadOfSyncsThatHaveBroughtIt`. It cannot be built without the fix, so only the drill was seen to fail.

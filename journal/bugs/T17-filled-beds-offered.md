# Filled beds were offered as free

**Found by.** An independent tester (a model).

**How it showed.** A second look at Queues and beds showed the first look's beds, with no warning, until every changed chart was folded.

**Cause.** A changed chart was counted from its old summary.

**Fix.** A chart that has waited over 8 s to be folded is uncounted, by the board's own limit. Counting every changed chart would keep the warning on at a busy site.

**Test.** `TestBedsThatChangedLongAgoAreUncountedUntilTheyAreFolded`.

**Cost.** None known.

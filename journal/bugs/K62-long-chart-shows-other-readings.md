# K62. A long chart showed other readings than its whole history

**Found by** the project's own records, which said that the bounded fold had only been sampled, and then by reading it for what the samples never drew.

**It showed** in tests of the fold, on charts too long to be read whole. It was not played on a running server.

- With a long run of the latest readings struck, or moved by a split, the chart gave an old pulse as its latest: in one case the very first.
- A patient who was given one old reading by a split had none.
- A pulse after a death raised no `death` alert, if a monitor then wrote a flat line.

**Cause.** A chain is thinned as it is read, to the latest 64 readings of each sign. The corrections and splits come later, or are on another chain. The rule on death came after the thinning was written.

**Fix.** If corrections and splits name over 32 of the readings that were kept, or a split names a record that was not, the family is read again, keeping all that they name and 64 others. With no room for those it says `too_large`. The latest readings that suggest life are kept too.

**Tests.** `TestALongChartShowsTheReadingsThatItsWholeHistoryDoes`, `TestAChartSaysSoIfItHasNoRoomForTheReadingsThatWereMoved`.

**Cost.** Such a chart is read twice for each fold. Other charts are read once, as before.

**What is left.** Agreement is still tested, and not proved.

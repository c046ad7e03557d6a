# U6: a hole in a phone's counters was not listed

**Found by** an independent tester (a model). A destroyed phone's events 1, 2 and 4 were here, and the site said `whole` with nothing missing.

**Cause.** Only edges were searched for absent writes.

**Fix.** A hole in a boot's counters, or before the write that a boot is linked to, counts as a named write does. Writes that await review or were rejected do not, nor those that an absent page probably has.
Nothing says whose chart it is, so every chart is marked. Once it is written off, charts that are begun later are clear.

**Also found.** An app said "Nothing is missing" of a chart that the server had marked for a named write, since it went by the chart's state alone. And a write that a living phone had lost could never be written off.

**Not built.** Marking only the phone's ward would be quieter, but any phone can write on any chart.

**Test.** `TestAHoleInAPhonesCountersIsListedAndMarksCharts`.

**Cost.** A site whose written-off phone left a hole now says `gaps` until those are written off too.

## A former site's phones (a limit)

Their holes are listed only if the export named them. Today's exports do ([N1013](N1013.md)), and those up to 0.7.0 do not.

**Tried: listing them like any other.** A real 0.7.0 site rejected a phone's write under review, and the phone wrote again. The export had a link to the rejected write, and no word of the rejection.
The site that imported it then listed a missing record, and marked the chart as partial, though nothing was missing. So it was left out.

**No rule can do better with such a file.** A write that was lost leaves the same hole as one that was rejected. Upgrade the old site before exporting it.

It is a limit of promise 4. `TestAHoleThatAnOldExportDoesNotNameIsListedOnceItsSiteIsUpgradedAndExportedAgain` tests the remedy.

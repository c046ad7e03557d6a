# U6: a hole in a phone's counters was not listed

**Found by** an independent tester (a model). A destroyed phone's events 1, 2 and 4 were here, and the site said `whole` with nothing missing.

**Cause.** Only edges were searched for absent writes.

**Fix.** A hole in a boot's counters, or before the write that a boot is linked to, counts as a named write does. Writes that await review or were rejected do not, nor those that an absent page probably has.
Nothing says whose chart it is, so every chart is marked. Once it is written off, charts that are begun later are clear.

**Also found.** An app said "Nothing is missing" of a chart that the server had marked for a named write, since it went by the chart's state alone. And a write that a living phone had lost could never be written off.

**Not built.** Marking only the phone's ward would be quieter, but any phone can write on any chart.

**Test.** `TestAHoleInAPhonesCountersIsListedAndMarksCharts`.

**Cost.** A site whose written-off phone left a hole now says `gaps` until those are written off too.

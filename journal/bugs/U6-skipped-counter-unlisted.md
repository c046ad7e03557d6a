# U6: a hole in a phone's counters was not listed

**Found by** an independent tester (a model). A destroyed phone's events 1, 2 and 4 were here, and the site said `whole`.

**Cause.** Only edges were searched for absent writes.

**Fix.** Holes in counters, and before a boot's link, count as named writes do. Writes that a role or a rejection keeps out do not, nor do revoked phones'. No chart is marked yet.

**Test.** `TestCountersAndLinksShowWritesThatHaveNoStamp`, of the index only.

**Cost.** Each standing walks every boot's stretches. It was not measured.

# N352. A move after `import --as-new` brought a settled dispute back

**Found by** an independent tester (a model). It came with the fix of N270. **Fixed.**

**It showed** when a chart of 28 records with a disputed triage was lost and imported, and a nurse who held it all wrote green. In a further site it was red, in dispute.

**Cause.** The nurse had seen those records at the positions that the import gave them. The next import took those for second stamps, which it restates one record at a time. An event has room for 16 spans, and the oldest triage did not fit.

**Fix.** Those positions are followed in stretches, as first positions are, so a range of them is still a range.

**Test.** `TestADisputeThatWasSettledAfterItsRecordsWereImportedAsNewStaysSettledInAnotherSite`.

**Cost.** An import remembers one more position for each such line.

# N1151: a phone's charts kept their slack when they were already over their share of the budget

**Found by** `TestTheChartsKeepToTheirShareOfTheBudget`, which failed by chance: 5 of 96 repeats.

**How it showed.** The charts took 131,300 bytes of a share of 130,000. In the other runs they took about 123,300.

**Cause.** A chart may grow by half before it is compacted again. A cache with no room compacted every chart only while it could
still lower the number of observations that a chart keeps. Once that was at its least, the charts that care needs grew unchecked.
How far they had grown depended on how many of the server's answers came after the first save.

**Fix.** A cache that is over its room first compacts each chart that has grown (`compactIfGrown` in chartcache/tidy.go). In 160
repeats the charts then took at most 116,968 bytes.

**Test.** `TestACacheWithNoRoomKeepsNoSlack`, which fails every time without the fix.

**Wrong guess.** The charts' keys take 5,791 bytes, and seemed not to be counted. They were, and counting them twice changed nothing.

**Cost.** A phone with no room deflates each changed chart at each save.

# N446, N447. The timeline of a huge chart of many wristbands was wrong

**Found by** an independent tester (a model), and then shown in tests with small limits.

**Cause.** The chains of a chart share one allowance, in the order that they are read. Where the doses of the first ones use it up, the later ones keep no correction and no merge.

**N446, fixed.** A record whose correction was left out was not marked as struck: 5 of 14 were. A wristband whose merge was left out was not read.
Corrections, merges and splits now have a reserve of a quarter of the allowance, which doses cannot use. A chart that outgrows even that is `partial`, as before.
The test is `TestAChartThatIsTooHeavyToSumUpStillShowsAllThatIsStruck`.

**N447, fixed.** With 84 of 195 records, such a chart said that its timeline had every record. It now says so only if it kept every merge and split.
The test is `TestAHeavyChartClaimsEveryRecordOnlyIfItHasFollowedEveryMerge`. There is no cost.

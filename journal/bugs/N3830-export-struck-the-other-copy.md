# N3830: an export struck the copy that the chart kept

**Found by** an earlier tester's script, which failed in 1 run of 4 on `9993d0f5` and had passed before by chance. Two phones with no server each took in one referral. The chart and the CSV each counted its dose once, but not the same one.

**Cause.** A chain is struck in the order of its stamps, and is then sorted into the order of writing. The export struck the sorted chain again, so it chose the other copy whenever the later writer was stamped first.

**Fix.** `struckOn` takes each record that the fold has read as the fold left it. That replaces the three kinds that were special. To strike the chart in the order of writing was the other way, but a stored correction of the standing copy would then have brought the other back.

**Test.** `TestAnExportStrikesTheCopiesThatTheChartDoes`.

# N1131: an app that restarts with no server lacks an order that it had shown

**Found by** an independent tester (a model), as a lead: in 3 of 4 runs of `phone app`.

**A wrong guess.** The order was taken to be lost from the phone. Six runs that read the chart 10 s after the restart all had it. Read at once, 3 of 4 lacked it, and said that the chart was only in part.

| Cause | Fix | Test in `app/restart_test.go` |
| --- | --- | --- |
| What came since the last save is filed again from the engine's runs, but only at the first turn of work. | A chart that is opened before that does it first. | `TestTheFirstChartAfterARestartHasWhatCameSinceTheLastSave` |
| The guess was a second bug. What the server sent of a chart, and the runs lack, was in memory until the next save. At a small site every phone keeps a copy, which hid it. | Each such answer is stored as it comes, until that save. | `TestARestartWithNoServerKeepsTheOrdersThatWereShown` |

Both failed before. Only the answer's records come back, and not the server's word that the chart was whole: that word counted records which the phone had claimed, and may not have saved.

**Cost.** Fetched records are written twice, up to 500 between saves. More than that bring the save forward, as before. The first chart after a start can wait 0.2 s.

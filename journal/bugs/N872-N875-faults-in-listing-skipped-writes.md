# N872 to N875: faults in the first listing of skipped writes

**Found by** an independent tester (a model), in [U6's fix](U6-skipped-counter-unlisted.md). All but N873 were worse than 0.7.0.

| Id | It showed | Cause | Fix |
| --- | --- | --- | --- |
| N872 | After the write-off, every patient who was registered in an app stayed marked. | A chart was cleared by what its records had seen, and an app's first has seen nothing. My test used the API. | It goes by when they were written. A very slow clock can still keep a chart marked. |
| N873 | A dose was listed as missing, and its order was plainly due. | The mark reached only the chart's sentence. | A skipped write doubts the doses that were due by then, as an unheard phone does, until each order's next dose. |
| N874 | A site that was `whole` said `gaps` once upgraded. | Its phone had been written off before holes were listed. | Such a write-off covers the phone's holes. They are listed as written off. |
| N875 | Thousands of writes that awaited review were listed as missing. | Only the roster's 2,048 were known, and only 4,096 of a hole were checked. | The server's own queue counts too, as ranges. |

A chart that may own a skipped write still has the state `whole`, and is `partial`. With `gaps`, one lost photo would have the API refuse every chart.

**Tests.** `TestAHoleInAPhonesCountersIsListedAndMarksCharts`, `TestWritesThatAwaitReviewAreNoHoleHoweverMany` and `TestAnEarlierReleasesWriteOffCoversItsPhonesHoles`.

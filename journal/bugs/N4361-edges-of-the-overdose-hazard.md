# N4361. The hazard of overdose was wrong at some edges

**Found by** an independent tester (a model). The forms' own checks were not affected, and 0.8.0 had no such hazard.

| Case | The hazard | Cause | Fix |
| --- | --- | --- | --- |
| A dose by the API, under an order with a reason that had been corrected | Was missing | The reason covered doses for ever. | A correction ends it, as a stop does. |
| An unlikely weight, such as 1000 kg | Went undecided | That gave no weight. | The chart passes over it. A form still asks. |
| 32 later weights | Went undecided | Phones kept only those, and every reader had to agree. | A ward's phones keep all of a chart's weights. |
| A dose that names an order of another chart | Was on the server only | Every app was taken to have only summaries. | An app tells the fold which charts it has in brief. |
| An order whose dose was rightly cut for a new weight, and which was then stopped | Was false | An ended order was held to the weight at its last dose. | It must also have had a dose that was too much. |
| A dose dated just before a higher weight was typed | Was false | The form goes by the latest weight, and the chart went by the dose's. | The chart takes the higher, if that is within a day. |

**Tests.** `TestTheHazardOfOverdoseIsRightAtItsEdges` and `TestADoseThatNamesAnotherChartsOrderIsAHazardOnThePhoneToo`.

**Cost.** A phone keeps one more record for each weight before its patients' last 32. Its summary of another ward's chart still has no weights and only the last doses, so it can lack a hazard until the chart is opened.

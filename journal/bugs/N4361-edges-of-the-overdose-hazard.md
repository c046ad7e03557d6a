# N4361. The hazard of overdose is wrong at some edges

**Found by** an independent tester (a model). **Open:** no fix has been tried. The forms' own checks are not affected, and 0.8.0 had no such hazard.

| Case | The hazard | Cause |
| --- | --- | --- |
| A dose by the API, under an order with a reason that has since been corrected | Is missing | The fold does not have the time at which an order was struck. |
| An unlikely weight, such as 1000 kg, or 32 later weights | Goes undecided | `person.weights` gives no weight for either. |
| A dose that names an order of another chart | Is on the server only | `mayLackOrderOf` holds on every app, and not only for a summary. |
| An order whose dose was rightly cut for a new weight, and which is then stopped | Is false | An ended order is held to the weight at its last dose. |
| A dose that is dated just before a higher weight was typed | Is false | The form goes by the latest weight, and the chart by the dose's. |

**Test.** `TestTheHazardOfOverdoseIsRightAtItsEdges` has the first, second and fourth, and is expected to fail.

# N72. Orders ended with no word, at an upgrade or in a dispute

**Found by** an independent tester (a model).

The fix of D12 had caused each of these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under 0.5.0 a wrong discharge had been undone by a move. After the upgrade nothing was due, with no alert. | That move now begins a new stay, and only the app's form warned of it. | The `stay` alert, and a step in the changelog. |
| Registering a wristband whose discharge was in dispute stopped its orders. | Only a move could settle a dispute. | So can a registration. |

Writing the tests showed that N36's fix let a later merge with an open chart undo a return. Only a wristband that the record's author knew of now counts.

**Tests.** `clinic/mergedstays_test.go`.

**Cost.** A true readmission by a move has an alert to acknowledge, if the last stay had open orders.

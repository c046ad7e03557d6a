# M5. A tourniquet on a discharged chart is on no list

**Found by** an independent tester (a model). Its form asked for no stay, and the patient stayed off the boards. X1's fix had already added the warning at a discharge.

**Cause.** Neither the forms nor the fold took a task for care that needs the patient to be here.

**Fix.** Every form that opens a task asks which stay it is in. A tourniquet or packs that name none go under To sort. A plan for theatre does not, since one can be made for a patient who has left. Done asks nothing.

**Tests.** `TestATourniquetOnADischargedChartPutsThePatientOnTheBoard`, and `charts.test.js`.

**Cost.** A stored chart with such a task comes back under To sort.

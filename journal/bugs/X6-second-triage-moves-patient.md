# X6. A second triage moves a patient out of bed

**Found by** an independent tester (a model). A new triage with an age, at Mass casualty, moved the patient to that phone's ward.

**Cause.** Any detail was written as an arrival in that ward.

**Fix.** For a patient in care, details name no ward. They are an arrival only if they contradict the chart, so that they are compared.

**Test.** `charts.test.js`.

**Cost.** None known.

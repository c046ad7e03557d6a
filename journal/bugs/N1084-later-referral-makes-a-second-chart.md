# N1084: a later referral makes a second chart

**Found by** an independent tester (a model). It came of the fix of N1031 to N1033. Each second chart had an alert.

| Story | Cause | Fix |
| --- | --- | --- |
| A patient travels with no details. One site then types Mohammed, and the other Muhammad. | A person is the registration that first describes them, so each site had its own. | A file also names the record that opened the chart, as `referred_opening`. Details that were only filled in on it are one person's. |
| The same patient's age is struck and retyped. | With no name, that looked like a reused wristband. | The same. |
| 0.7.0 sends a patient with two stays again, after the receiver respelt the name. | Such a file is joined only if the details agree. | They may agree with those that the chart arrived with. |
| 0.7.0 sends an unregistered patient again, with the first triage corrected. | That file is named for another record. | If neither describes anybody, other shared care is enough. |

**Rejected.** Making the opening record the person. If Karim's name is split off and Jon's typed on the wristband, Jon's file would take over Karim's chart. So a chart has no opening once a name has been struck, anything has been split, or its details came with an arrival. Comparing names by their consonants would join Hassan and Hussein.

**What no record can tell.** A patient who is registered afresh under an unlike name, and then merged or struck, leaves the records of two relatives who were wrongly merged. Staff are now [asked](../whose-chart-a-referral-is.md#asking), and that has replaced the fixes above.

**Tests.** The last five of `referral/persons_test.go`. Four failed before the fix, and the other guards against the rejected design.

**Cost.** One more id in a cover. The one chart has both names, and an alert until staff choose, as it already had for a patient who travelled with any detail.

**What the first fix broke.** A second tester discharged the unnamed patient, and typed Jon's details on the wristband. Jon's file went on Karim's chart, since only a second registration counted as another arrival. A discharge or a new stay before the details now ends the opening too. The guard's test has both.

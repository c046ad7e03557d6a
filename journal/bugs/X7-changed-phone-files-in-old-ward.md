# X7. A changed phone files in its old ward

**Found by** an independent tester (a model). After Change ward, a casualty with no registration was put in the phone's first ward.

**Cause.** The fold knew only where each phone was enrolled.

**Fix.** A changed app adds `phone_ward` to patients' records. Going by the phone's present ward would move its earlier patients with it.

**Test.** `TestAnUnplacedPatientIsInTheWardThatThePhoneThenServed`.

**Cost.** About 20 bytes a record on such phones. Earlier records, and the command-line phone's, still go by the first ward.

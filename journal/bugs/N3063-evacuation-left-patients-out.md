# N3063, N3036 and N3064: an evacuation left patients out without a word

**Found by** an independent tester (a model), before 0.9.0. A patient who had gone home came back, was triaged red, and headed the board. The pack lacked them. Packs that were made ward by ward also lacked a patient who had no ward.

**Cause.** The evacuation had its own rule for who is in care, and saw only one ward's board.

**Fix.** It packs whoever is on the board. It names under `left_out` the patients with no ward, and those whom a missing or held record may put in care.

**Test.** `TestAnEvacuationPacksOrNamesEverybodyOnTheBoard`.

**Cost.** A ward's list shows the names of patients who have no ward. A pack may have a patient who has in fact left, and its list says so.

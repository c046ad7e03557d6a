# N704. New arrival on an old form takes a patient from bed

**Found by** an independent tester (a model). A nurse opened a form on a discharged chart. A colleague then admitted the patient to a bed, and the nurse answered "New arrival".

**Cause.** That answer always wrote a second arrival, in the phone's own ward and with no bed. The phone had the colleague's by then, so the second replaced it with no alert.

**Fix.** If the patient is back already, the record goes in that stay, and no arrival is written. A phone that has not heard still writes one, and two wards then raise `place`.

**Test.** `charts.test.js`.

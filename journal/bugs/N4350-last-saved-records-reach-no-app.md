# N4350. What a server saved in its last seconds reached no other app in the outage

**Found by** an independent tester (a model).

**How it showed.** The API, or an app that was then closed, saved a bag's recall, a penicillin allergy and a new patient. The server died up to 10 s later. With a hub and the keepers in reach, 75 s on, the bag was in stock, an order of amoxicillin had no finding, and the patient's wristband was free. Only the chart had a caution.

**Cause.** Keepers name such records by topic, but did so only for a chart's own topics, and only the doubt of doses read the names. Nothing fetched the records. At a busy site other phones' later positions hid the fault, since apps fetch up to those.

**Fix.** Records of blood, of who is in care and of a ward's arrivals are named too. An app fetches all up to the last named record that its screens lack. Until then the board, and the forms for an order, blood, a bed and a wristband, say so. A phone's record is left to its author for 5 s first: at the start of a busy outage every author posts its last writes again, and 180 apps would otherwise fetch them as well.

**Cost.** If the record was stamped and reached no phone in touch, those doubts last for the outage. `TestAnyPhoneThatHoldsALastDoseSpeaksOfIt` expected a doubt where the app now gets the dose. It now asks for the doubt where no phone gives it, and for the dose where one does.

**Test.** `TestAnAppGetsOrDoubtsWhatAServerSavedInItsLastSeconds`.

**A second route.** A tester (a model) then showed that a move which names only a bed reached no other ward, since it had no ward's topic. It now goes to every app. `TestAMoveThatNamesOnlyABedReachesOtherWards` shows that.

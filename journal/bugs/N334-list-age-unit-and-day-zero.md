# N334. A listed infant was counted as older

**Found by** an independent tester (a model).

**It showed** with 6 under Age and "months" under "Age unit", and with a birth on 1899-12-30, which is a spreadsheet's blank date.

**Cause.** No column could be an age's unit. Any birth from 1890 on was taken, even against the row's own age.

**Fix.** `age.go` reads an age with its unit. "Unit" is that only beside Age, and if its cells show it. A birth before 1905 is refused, and so is one that is more than two years and a quarter of the age away from the age.

**Test.** `TestAnAgeIsReadWithItsUnitAndItsBirth` in `service/patientlist`.

**Cost.** Charts are not mended. Running the list again names each whose age differs.

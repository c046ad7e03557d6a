# N381. Ordinary rows of patients in care were refused

**Found by** an independent tester (a model). The fixes of N330 to N334 caused it.

**It showed** with "5 janv. 2027", "5-Jan", "Year(s)", "likely in 2-3 days", "Referred to surgeon", "Not discharged", the surname SAME, and a dose's Unit. Each row was named, with exit 1.

**Cause.** Columns that had been kept as notes were now read, by readers that knew too few of the ways to fill them.

**Fix.** Dates may name their month in French or Spanish, and an arrival in the last six months needs no year. Such a date proves no order for others.
A range with a unit is no date, unless the heading speaks of death. More words say that a patient is in care, though "Pending" under "Cause of death" no longer does.

**Not chosen.** Bringing in whatever is not understood under an outcome's heading. "Stable" and "On treatment" are said of those who have left, too.

**Tests.** `TestUsualWordsForAPatientInCareRefuseNoRow`, `TestADateIsReadAsASpreadsheetShowsIt` and `TestUsualUnitsAndNamesRefuseNoRow` in `service/patientlist`.

**Cost.** SAME as a name is a name, even where it was meant as a ditto. A stay of over a year whose date has no year is read as a recent one.

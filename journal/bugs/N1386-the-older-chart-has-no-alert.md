# N1386: a referral that is taken in apart leaves no alert on the older chart

**Found by** repeating an old find. It was never released. **Fixed.**

The sender struck a registration to correct the blood group, and sent a second file. With no answer from staff, that gets a chart apart, and only the new chart had the alert.
The chart that the wristband opens kept the wrong group, with only the task that any stranger's gets. That task now raises the same alert, if the two share a registration.

**Test:** `TestBothChartsHaveAnAlertIfNobodySaysWhetherARetypedPatientIsTheSame`.

# A newborn and a one-year-old were one patient

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** "2 days" and "12 months" on one wristband raised no alert, and the second child had the first's blood group.

**Cause.** The fix for S41 allowed a year between any two ages.

**Fix.** If either is under a year, they are held to two months and the time between the registrations. A number of years means all of that year. An age in months, weeks or days is held to a birth in the same way, on a chart as in a list.

**Test.** New cases of `TestAReturningPatientsAgeIsReadAsEverywhereElse`, and `TestABabyWhoReturnsHasGrown`.

**Cost.** Two arrivals that guess one baby as 6 and 9 months raise `identity`, as they did in 0.8.0.

# N1071: a new term hides a dose that an app missed

**Found by** an independent tester (a model), through [R31's](R31-open-page-holds-weeks.md) daily term, which is undone for it.

**Open, with no test.** A server also opens a term at a restart, or when its log is long. Those routes have not been tried.

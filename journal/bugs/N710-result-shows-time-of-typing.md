# N710. An old result shows the time of its typing

**Found by** an independent tester (a model). No script survived. The app's own panels were right. Another system's result, with `at` or FHIR's `effectiveDateTime`, was not.

**Cause.** The screen was sent the bare record, whose `time` is that of its writing.

**Fix.** It is sent the same dated lines as the papers.

**Test.** `charts.test.js`.

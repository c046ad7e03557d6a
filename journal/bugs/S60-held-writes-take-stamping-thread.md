# S60. Many held writes, or written-off gaps, took the stamping thread

**Found by** an independent tester (a model). Profiles of the real program then showed the same mistake for rejected, accepted and flagged records.

**How it showed.** With 200,000 writes held for review, or 70,000 separate gaps written off, an idle server used over a core, and each read cost seconds.

**Cause.** Every standing, and several jobs of each turn, worked their answers out from every held record or every gap.
Each chart that an app fetched also carried a list of all the gaps that did not concern it, which the app stored with the chart.

**Fix.** [The answers are kept](../level-costs.md) until something that they rest on changes, which an ordinary write does not.
A chart's cleared positions now run across the named entries between gaps, so they are a few stretches.

| Server's CPU, s | Before | After |
| --- | --- | --- |
| Taking in 200,000 held writes | 243 | 8.8 |
| Then 10 idle seconds | 11.6 | 0.24 |
| 10 times a chart, the board and the status | 226 | 0.38 |
| 30 writes, one after another | 94 | 0.37 |
| With the gaps written off, 10 idle seconds | 23.6 | 0.67 |
| 10 times a chart and the status | 18.7 | 0.25 |
| 30 writes | 9.7 | 0.55 |

Each is one run of real processes, on a busy machine.

**Tests.** Those named `TestRoutineWorkCosts…` compare the bytes that six routine jobs allocate, with few and with many.

**Cost.** The queue keeps about 60 more bytes for each held record. It still looks at them all once when the roster grows or a page arrives.

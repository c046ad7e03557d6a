# S61. Each write costs a phone its earlier ones

**Found by** an independent tester (a model).

**How it shows.** With no server, an app's tenth thousand writes cost seven times its first. On a chart with 60,000 old doses, 5,000 more cost `phone run` 10 CPU-s, and 0.2 on another chart.

**Cause.** The app lists its whole outbox for each fold. `recall.of` copies and sorts every earlier position at each write.

**Fix.** None yet.

**Test.** `TestADoseCostsAProgramTheSameOnAnyChart` shows the second, and is expected to fail. A dose allocates 2 kB on a new chart, and 52 kB after 1,000.

# S61. Each write cost a phone its earlier ones

**Found by** an independent tester (a model).

**How it showed.** With no server, an app's tenth thousand writes cost seven times its first. On a chart with 60,000 old doses, 5,000 more cost `phone run` 10 CPU-s, and 0.2 on another chart.

**Cause.** The app listed its whole outbox for each fold, each turn and each chart on the screen. `recall.of` copied and sorted every earlier position at each write.

**Fix.** The engine tells the app which writes have changed, and answers for one write or one boot at a time. A chart gives the states of its own records only.
`phone run` keeps old positions as stretches, and reads from the newest until a write has no room to name more. A phone's list of its writes that await review is kept, too.

An app's tenth thousand now costs 2.6 CPU-s, against 1.7 for its first. The rest of that rise is from folding charts that are ten times as long, and from the index of the cache.

**Tests.** `TestAWriteOrAChartCostsAnAppTheSameHoweverLongItsOutboxIs` and `TestADoseCostsAProgramTheSameOnAnyChart`.

**Not changed.** An app folds a chart again after each write on it, and each save of its cache, at most every 15 s, writes the list of its unsaved writes whole.

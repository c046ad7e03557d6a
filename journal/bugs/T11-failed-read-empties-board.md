# Failed reads took patients off the board

**Found by.** An independent tester (a model).

**How it showed.** Six seconds of failed reads took 16 of 60 red patients off a board for the rest of an outage.

**Cause.** A chart that could not be read gave only its newest record. The board folded that, and nothing made it try again.

**Fix.** The cache remembers each failure. Such a chart is behind, is never finished, is tried again, and is reported as changed when it can be read. Folds that are kept use `Cache.Read`, which fails, and the board then keeps its line and warns. A line also outlives a chart that has lost its registration to damage.

Screens that show one chart still get what there is, under a warning. An error there would stop care on a phone with one bad block.

**Test.** `TestAChartThatCannotBeReadKeepsItsPatientOnTheBoard`. Its first form passed without the fix, since the engine's runs gave the chart back. It now uses a patient who is known only from a colleague.

**Cost.** With no server, the chart stays in doubt after reads work again.

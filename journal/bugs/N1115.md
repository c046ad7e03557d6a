# N1115. A drink is left out of a new stay's balance, after a discharge from a clock that jumped (open)

**Found by** the judge of clinical truth: seed 52020947. dadb352d has it too.

**How it shows.** With no server, a phone's clock goes back 26 hours. That phone discharges a patient, and triages them when they return. Another phone then records a drink. Staff file the triage as a new stay. Its balance says 0 ml for 100, with no mark. The drink is on the chart, in the earlier stay.

**Cause.** The discharge's own time cannot be right, so it is dated when the server came back, which is after the drink. `doubtClocks` doubts a fluid only if its own clock is unchecked and it is in the open stay. Fluids follow filed care only if that care is dated after the discharge, and the triage is not.

**What was tried.** `doubtClocks` also put under To sort each fluid of the ended stay that is not known to precede its misdated discharge. The story then had no unmarked wrong answer: 4 of its 285 answers differed, and were marked.

**Why that is not released.** It did not fail, but there was no time to run the other tests or fresh stories on it. It could list fluids of both stays in one entry, for which neither button is true. And every reader must list the same records, which was not checked for a phone that has let old ones go. It is the place to start.

**Test.** `TestADrinkAfterAMisdatedDischargeIsInTheNewStaysBalance`, expected to fail.

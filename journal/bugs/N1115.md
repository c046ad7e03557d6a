# N1115. A drink is left out of a new stay's balance, after a discharge from a clock that jumped

**Found by** the judge of clinical truth: seed 52020947. dadb352d has it too.

**How it shows.** With no server, a phone's clock goes back 26 hours. That phone discharges a patient, and triages them when they return. Another phone then records a drink. Staff file the triage as a new stay. Its balance says 0 ml for 100, with no mark. The drink is on the chart, in the earlier stay.

**Cause.** The discharge's own time cannot be right, so it is dated when the server came back, which is after the drink. `doubtClocks` doubts a fluid only if its own clock is unchecked and it is in the open stay. Fluids follow filed care only if that care is dated after the discharge, and the triage is not.

**Fix.** The form for fluids asks which stay they are in, as the other forms of care do. It alone had been left out of that list.
A phone that has not heard of the discharge cannot ask. So the balance is marked while only the discharge's doubtful clock says which stay some fluids are in.

**Rejected.** Putting those fluids under To sort. One entry could then list fluids of both stays, for which neither button is true.

**Tests.** `a-drink-before-a-misdated-discharge.json`, which failed before, `TestABalanceBesideADischargeWhoseTimeIsInDoubtIsMarked`, and `stays.test.js`.

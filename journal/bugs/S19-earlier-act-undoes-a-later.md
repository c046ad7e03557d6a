# S19: with two leaders, an earlier act undid a later one

**Found by** an independent tester (a model), on 0.8.0. After a cut healed, a morphine maximum of 100 mg replaced one of 10 that had been set five seconds later, and a removed carer was back. The site was `whole`, with no exception.

**Cause.** The roster applied logs in order of term, and the last record won. The older leader has the lower term, however late it acts.

**Fix.** An act carries its time, and names the records on its subject that its server held. Of two that disagree and did not know of each other, the later stands, or the safer if the clocks cannot tell. A new PIN never undoes a removal. The loser is under `except` and in `review acts` until it is dismissed, or the matter is decided again. See [the design](../acts-that-cross.md).

**Tests.** `TestWithTwoLeadersTheLaterActStandsThoughItsTermIsOlder` failed before. `clashes_test.go` in package `roster` has carers, gaps and undated acts.

**Cost.** About 25 to 50 bytes more for each act, enrolment and token. A phone of 0.8.0 still goes by the order of terms until it is upgraded.

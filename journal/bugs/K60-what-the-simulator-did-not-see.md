# K60. The simulator drew no closings and no lists of charts

**Found by** the project's own records. **Fixed**, but for the host, which [the outside check](K57-outside-check-loosened.md) now tries.

**Fix.** A third of the seeds have a sequel, after every check of their story and with dice of its own. So each story plays as it did, and no mutant's seed moved. Apps ask for the list and for the charts that changed, among restarts, power cuts and absences. Three sequels in four close the mission.

**Tests.** Three new mutants are caught: a new entry is not counted in the list, an old list passes for a fresh one, and a phone erases what the archive lacks.

**It found** [N131](N131-closing-waits-for-unfetched-symbols.md), [N132](N132-too-few-void-shares-at-the-close.md) and [N134](N134-excluded-run-asked-once.md) in 2,200 schedules. All three are fixed.

**Excuses.** An archived write needs no phone. An act that is made after the closing need not outlive the server, as no phone is left to hold it. A copy of a phone need not erase itself.

**Left.** No app follows the list during a story's own faults, so not through damage, theft or wrong clocks. A batch of charts is checked for order and content, and not for being complete.

**Cost.** A third of the schedules are longer.

# N185. An import into a long-open term made a recent dose look old

**Found by** an independent tester (a model), from the code. A test then showed it.

**It showed** as an early chart that claimed every record of the last four hours, and lacked a dose of a minute before. The term had been open for three days, and yesterday's records had been imported after the dose.

**Cause.** An old run is taken to show that all before it in its term are old. An imported stamp is no such sign, but was recognised only by being older than its term.

**Fix.** The server opens a new term before it imports a stamp that is earlier than one of the open term, unless it is older than the term already.

**Test.** `TestAnImportsOldStampsDoNotMakeARecentDoseLookOld`, "from within the term".

**Cost.** One more term for such an import. Terms that earlier releases stamped are as they were.

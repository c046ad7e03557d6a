# S60. Many held writes, or written-off gaps, take the stamping thread

**Found by** an independent tester (a model).

**How it shows.** With 200,000 writes held for review, an idle server uses most of a core. With tens of thousands of gaps written off, ten idle seconds cost 14 CPU-s, and 2 in a later run.

**Cause.** Every standing calls `Queue.IDs`, which parses and sorts every key. `Keeper.verdictOn` never remembers `excepted`.

**Fix.** None yet.

**Test.** `TestAStatusCostsTheSameHoweverManyRecordsAreHeld` shows the first, and is expected to fail. A status allocates 10 kB with 10 held, and 189 kB with 400.

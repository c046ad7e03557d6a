# N816: changing an order's amount turned "Ask if given" into Due

**Found by** an independent tester (a model). It is another route to T6.

**Cause.** A silent phone is taken to hold no dose of an order that it cannot have known. But it knew the order that was replaced, and a dose of that one counts against the new.

**Fix.** Until it has a dose of its own, an order goes by the earlier orders of its drug that were open within two hours of its making (`noteForerunners`).

**Test.** `TestChangingAnOrdersAmountEndsNoDoubt`, which also shows that a new drug is plainly due.

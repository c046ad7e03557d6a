# K16. One phone's writes can stay out of order, if the link between its boots is lost

**Found by** the simulator.

**Ending.** No fix is possible, and the product says what it does not know.

Take an entry of boot P and a later entry of boot Q, with every event that linked the two lost. Either Q came second, or Q came first and this is a second stamp whose first is lost too. The entries are the same in both cases, and a restart is just when a clock jumps. So any rule is wrong in one. More links only move the loss to a whole boot: [that was tried](../boot-order.md#whether-more-links-would-make-it-exact).

`except` names the phone, and each chart whose order could be wrong says that it may lack entries, until the link comes.

A restored phone cannot follow writes that it has no trace of. It no longer replaces them in silence, once the roster knows of the restore: see [K19](K19-copies-never-conflict.md).

**Tests.** `TestOnlyAnUnlinkedBootBeforeAnotherIsInDoubt`, and the story `boots-with-no-link.txt`, which demands the exception.

# A batch's signatures were taken for an earlier boot's

**Found by** an independent tester (a model), by reading, before the change that caused it was released.

**How it would show.** A write that was held for review is offered again behind newer ones. If it was an earlier boot's, the server called the batch malformed and closed the connection. The writes had been taken by then, but their posts were late.

**Cause.** A post's signature on a `Submit` gives only a counter, and the server takes the boot from the batch's last write. The phone signed its own boot's writes wherever they were.

**Fix.** The phone posts such a batch's writes by themselves.

**Test.** `TestNoSignatureRidesOnABatchThatEndsWithAnEarlierBootsWrite`.

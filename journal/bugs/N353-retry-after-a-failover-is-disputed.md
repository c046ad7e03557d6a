# N353. A retry after a failover can put a safe API write in dispute with the one before it

**Found by** an independent tester (a model). It is the price of the last fix of [K15](K15-later-write-listed-first.md). **A stated limit of promise 6: no fix is possible without the silent case.**

**It shows** when red and then green are safe, the server is lost, and green is sent again with no `Lifeboat-After` to a replacement that knows of neither. Once the site is whole the chart is red, with a `triage` alert.

**Why no fix is possible.** The history has red and green at A, and green at B in a higher term, knowing of neither. It has the same if B took green first while A still led, and A then took red and the retry. There red is the caller's last word, and green must not replace it in silence.
Only the two servers' clocks tell the two apart, and with B's shifted they are the same too. So any rule either raises the alert in both, or hides a red in one.

**Not done.** Going by the stamps' times would end this alert wherever the clocks are right, and hide the red wherever B's is ahead by more than the time to the retry. A needless alert that shows the worse category is the lesser harm.

**To avoid it,** send `Lifeboat-After`. A new triage settles it.

**Test.** `TestAWriteThatIsSentAgainToAServerThatKnowsOfNoneIsInDisputeWithTheOneBefore`.

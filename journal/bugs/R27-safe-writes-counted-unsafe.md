# `status` went on counting safe writes as unsafe

**Found by** the simulator, at seed 3528408.

**Cause.** A phone declared stamps that the server did not know, and its link broke before it had handed over. The server remembered the declaration by link, so nothing ever gave those stamps up.

**Fix.** Declarations are kept by phone, until it has handed over on any link.
That passed the marked test, and the seed still failed. A phone that comes back with an empty outbox never hands over at all, so its first report now counts as that.

**Test.** `TestStampsThatNobodyDeclaresAnyMoreAreNotAwaited`, which had been marked as expected to fail.

**Cost.** None that can be measured.

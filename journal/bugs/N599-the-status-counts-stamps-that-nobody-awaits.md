# N599. The status can count safe writes as unsafe

**Fixed**, as [R27](R27-safe-writes-counted-unsafe.md). Found by the soak, at seed 3528408.

**It shows** as a status that counts eight unsafe entries for over three minutes, when every write is safe. Nothing is lost. The count is in memory, so a restart should clear it.

**Cause.** A phone declared stamps of which the server knew nothing, so the server awaited their copies. Those writes were then answered at other positions.
`Receipts.HandedOver` gives up such stamps once the phone has sent everything, but the link broke first. On its next link the phone no longer declared them, so nothing gave them up.

**A likely fix** is to keep declared stamps by phone and not by link, and give up those that a later report leaves out.

**Test.** `TestStampsThatNobodyDeclaresAnyMoreAreNotAwaited`.

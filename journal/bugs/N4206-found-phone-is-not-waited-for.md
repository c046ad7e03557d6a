# N4206: a found phone was not waited for until it had written

**Found by** a review of [N1132](N1132-N1133-a-written-off-phone-comes-back.md) (L14), and confirmed by test.

**How it showed.** A written-off phone went back to work, was used to read charts, and then left reach. Doses that it could have given were plainly due.

**Cause.** Only a new record ended a write-off, so that a phone which is only emptied is not waited for.

**Fix.** Opening a chart ends it too. A phone asks for a single chart only for a screen or a form.

**Test.** `TestAWrittenOffPhoneIsWaitedForOnceAChartIsOpenedOnIt`.

**Cost.** Whoever looks at a chart on a found phone must write it off again. With no server, apps still wait for it only once one of its new records has come.

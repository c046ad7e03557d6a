# N1065: an import held sound records after 100 terms

**Found by** an independent tester (a model). It came of N1012's fix.

**Cause.** An export names only its last 100 void spans. A later export seemed not to have heard of the oldest, so its new terms were taken for a thief's.

**Fix.** A full list stands for all that came before its first span.

**Test.** `TestAnExportThatHasNoRoomForAnOldVoidSpanIsNotSuspect`.

# N187. An accepted API write of 0.5.0 undid a later one in silence

**Found by** an independent tester (a model).

**It showed** when a 0.5.0 server took a green triage through the API and was stolen. Its replacement took a red one. Once the green was accepted from review it was current, with no alert.

**Cause.** Acceptance gave an API write its void position only if the write said how far its server had come. Those of 0.5.0 do not, and a chart orders them by position, which was now the newest.

**Fix.** Such a write gets its void position too, and is taken to follow what its own term had before it.

**Test.** `TestAnAcceptedOutsideWriteOfAnEarlierReleaseDoesNotUndoALaterOneInSilence`.

**Cost.** Nothing shows what its server knew of earlier terms, so it may raise a needless alert with an API write of one of those.

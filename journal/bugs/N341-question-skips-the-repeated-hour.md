# N341. A question left out the first of the hours that repeat

**Found by** an independent tester (a model).

**It showed** on the night that the clocks went back in Kyiv: `records?from=…T03:00` did not have a dose of the first 03:10, and said nothing.

**Cause.** A time with no offset was read as whichever of its two moments Go chose.

**Fix.** `from` is the earlier and `to` the later. The app's forms already worked out both, and now share that code.

**Test.** `TestAQuestionAboutTheHourThatRepeatsTakesInBoth`. **Cost.** None.

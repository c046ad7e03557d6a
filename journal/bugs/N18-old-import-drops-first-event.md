# N18. The `import` of 0.3.0, beside a later server, lost the first event

**Found by** an independent tester (a model).

**It showed** as "All 2 events are in the history", of a file of three.

**Cause.** Later commands send a survey before the file. The server read whatever came first as that, and ignored fields that it did not know.

**Fix.** A survey with an unknown field is refused, and the message says to use the server's own program.

**Test.** `TestAnImportWithNoSurveyIsRefused`.

**Cost.** The survey has changed in this release, so the `import` of 0.4.0 or 0.5.0 is refused too.

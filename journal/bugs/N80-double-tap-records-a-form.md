# N80. A double tap on Give recorded the dose

**Found by** an independent tester (a model).

**It showed** with two touches 150 ms apart, where Give or Stop lay under the place of the form's Record button. The form was never seen.

**Cause.** D7's pause came after a warning or a record, and not when a form opened.

**Fix.** It comes then too, if the form needs no typing.

**Test.** `web/test/presses.test.js`.

**Cost.** Such a form ignores touches for its first 0.4 s.

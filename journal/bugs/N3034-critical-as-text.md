# N3034: `critical` as text was dropped

**Found by** an independent tester (a model).

**How it showed.** A result from the API with `"critical":"potassium"` or `"true"` raised no alert, and said nothing.

**Cause.** Only `true` and a list were read.

**Fix.** Any mark counts but a plain no, and the line gives it as it was written.

**Test.** `TestAnyMarkButANoMakesAResultCritical`.

**Cost.** A mark such as "normal" alerts too.

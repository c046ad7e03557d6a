# J8: an exception that `check` did not know turned its checks off

**Found by** a review of what the project's judges decline to judge. The fault was in the check.

**It showed** by reading. The check knew three wordings, and the product has about thirty. Any other, even one about a checkpoint or a held act, excused every absent write of that view.

**Cause.** The client sorted the words as it recorded them, and its default was "may excuse anything". The words were then thrown away, so no record shows how often that happened.

**Fix.** The record keeps the words, and the judge reads them. Each wording excuses one phone's unsafe writes, any phone's, so many writes as it counts, or none. Any other breaks a claim, and excuses nothing.
The exception for a chart whose fold panicked is left out on purpose, so it fails a run.

**Tests.** `TestAnExceptionExcusesOnlyWhatItSays` and `TestAnUnknownExceptionFailsTheRunAndExcusesNothing`.

**Cost.** Whoever words a new exception must add it to `check/judge/except.go`. A count does not say which writes it means, so it excuses any so many.

# A row that dropped an allergy was called "Here already"

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A list with "penicillin; latex" was brought in, and then again with "latex". The row was known, and the chart kept both. A mended accent was passed over likewise.

**Cause.** The comparison asked only whether the chart had all that the row said, and ignored accents.

**Fix.** The row is refused, with what to correct in the app. An allergy that staff added is newer than the list, and is not held against it.

**Test.** `TestARowThatDropsAnAllergyOrMendsAnAccentIsNotHereAlready`.

**Cost.** None.

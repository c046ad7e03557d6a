# An unread age that fitted a child's birth took the birth away

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** A girl of three and a half had her date of birth. Staff then gave her age as "3½", "aged 3" or "child". The chart dropped the birth, raised `age` and gave no PEWS.

**Cause.** The fix of N3704 took any unread age in a correction to contradict the birth, unless it began with a plain number that fitted.

**Fix.** The birth stays if the age, from its first digit on, fits it, or if it is a word for a child and the birth is a child's.

**Test.** `TestAnUnreadAgeTakesAwayOnlyABirthThatItDoesNotFit`.

**Cost.** A word that is not known still takes the birth away and raises `age`, since it may be a word for an adult. The patient is flagged if their signs would be at any age.

# An age that could not be read lost to a wrong birth

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** Staff corrected the age to "37 M". The patient was still scored by a birth in 2019, and signs that give NEWS2 6 raised no flag.

**Cause.** An age that could not be read disagreed with no birth.

**Fix.** Such a correction takes the birth away and raises `age`, unless its number fits the birth as years or as months. The patient is then flagged if their signs would be at any age. Recording an age that fits brings the birth back.

**Test.** `TestAnUnreadAgeIsNotScoredByTheBirthThatItCorrects`.

**Cost.** A word that is not known, such as "three", typed under Details, stops the score until the age is given as a number.

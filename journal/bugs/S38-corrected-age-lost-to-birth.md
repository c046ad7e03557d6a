# A corrected age lost to a wrong date of birth

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A list had 2019 for 1989. Staff set the age to 37, and the patient was still scored as a child, so signs that give NEWS2 7 raised no flag.

**Cause.** The heading showed the age, while scores, doses and the report preferred the birth. Nothing compared the two. Nearby, a year of birth was read as 1 January, and a list allowed two years between an age and a birth even for a baby.

**Fix.** `identity/agespan.go` reads an age or a birth as the least and most that it can mean. The fold keeps the later of the two if they cannot both stand, so every reader gets one answer. An adult's guessed age leaves a date of birth that it is near. Two arrivals that disagree in this way are rivals. A year of birth gives a band only if all of it does.

**Test.** `TestTheLaterOfAnAgeAndABirthDecides`, `TestAYearOfBirthGivesABandOnlyIfAllOfItDoes` and `TestWhichAgesFitABirth`.

**Cost.** A wrong age typed under Details takes a right date of birth off the heading and the papers, until the age is put right. More children who have only a year of birth count under an unknown age.

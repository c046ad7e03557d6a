# N380. A status such as `died_in_hospital` brought its patient in

**Found by** an independent tester (a model). The fix of N331 caused it.

**It showed** with a form's coded values, and with "DischargedHome" or "Fallecidos". The patients were put on the board, with exit 0.

**Cause.** The new pattern wanted the word to end, and to it an underscore is part of a word. It replaced a rule that refused any single word with such a beginning.

**Fix.** `left.go` has both rules, and reads underscores as spaces.

**Test.** `TestAStatusInCodeSaysThatAPatientHasLeft` in `service/patientlist`. Of 17,052 generated pairs of heading and cell that the code before N331 refused, none is brought in.

**Cost.** A status of one word such as "left-sided" is refused, as it was before N331. "Homeless" is not.

# N383. A list of staff made one phone of two people, and a ward of a ditto mark

**Found by** an independent tester (a model).

**It showed** under `Name,Ward,Name,Ward`, as one phone with both names, and as a ward named `"`.

**Cause.** N330 and N333 were fixed only for lists of patients.

**Fix.** Tables side by side refuse the list, and a ditto mark its line. Both kinds of list know ditto marks from `service/sheet`.

**Test.** `TestALineDoesNotMakeAPhoneOfTwoPeopleOrOfADittoMark` in `service/enrolment`.

**Cost.** No ward in such a list can be named "Same".

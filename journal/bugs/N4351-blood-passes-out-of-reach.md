# N4351. A phone that reached nobody passed a recalled bag with no question

**Found by** an independent tester (a model).

**How it showed.** For the first 3 s of a cut the Transfuse form said that it could not check. Once the phone knew that it was cut off, it said nothing. The manual promises a question before a drug or blood is given.

**Cause.** The question for a phone with no relay was asked only for a dose.

**Fix.** It is asked for a transfusion too. An order still has none, since nothing is given by it, and each of its doses is asked about and checked against the allergies of that time.

**Test.** `TestAPhoneThatReachesNobodyAsksBeforeBloodIsGiven`. `TestAFormSaysThatThePhoneIsBehindOnWhatItIsCheckedAgainst` asserted the silence, and now asserts exactly that question.

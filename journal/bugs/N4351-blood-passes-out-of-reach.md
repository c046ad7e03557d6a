# N4351. A phone that reached nobody passed a recalled bag with no question

**Found by** an independent tester (a model).

**How it showed.** For the first 3 s of a cut the Transfuse form said that it could not check. Once the phone knew that it was cut off, it said nothing. The manual promises a question before a drug or blood is given.

**Cause.** The question for a phone with no relay was asked only for a dose.

**Fix.** It is asked for a transfusion too. An order still has none, since nothing is given by it, and each of its doses is asked about and checked against the allergies of that time.

**Test.** `TestAPhoneThatReachesNobodyAsksBeforeBloodIsGiven`. `TestAFormSaysThatThePhoneIsBehindOnWhatItIsCheckedAgainst` asserted the silence, and now asserts exactly that question.

**Two more routes.** A tester (a model) then showed that any hub's answer was taken as enough. An app that was cut off together with a hub passed the bag for the whole cut. One whose hub had the server, which it could not reach itself, missed the API's recall for 13 to 17 s. The form for blood now names the ward's unheard phones. Every form that could harm asks at once while only the hub has the server. That is a question on each order for such a phone, which the tester counted as a cost. `TestAPhoneWhoseHubIsNotEnoughAsksBeforeBloodIsGiven` has both.

**Left.** A recall on another ward's phone that has fallen silent is not asked about, if all of this ward's are heard.

# N4541. Nothing was copied to a second ward once the first was out of reach

**Found by** an independent tester (a model). **Fixed.**

**How it showed.** One ward saved an allergy while the other was away, and then went off the air. The other ward answered, and was sent nothing for 40 s. The server and the first ward were then lost, and so was the allergy.

**Cause.** The server looked for a fourth keeper only while two wards were online at once.

**Fix.** It looks whenever the roster has two wards.

**Test.** `TestWhatWasSavedInOneWardReachesAnotherWhenThatAnswers` has the first ward go, with and without a restart.

**Cost.** A pass over the phones twice a second while only one ward is awake and writing.

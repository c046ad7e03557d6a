# N3850: a departure after more care was dated by the first discharge

**Found by** an independent tester (a model), in S45's fix. A patient was discharged home, had care four days later with no new arrival, and was transferred. The transfer counted on the first day, before his last care.

**Cause.** Every later discharge with no stated time was taken for paperwork.

**Fix.** Care that needs the patient's presence, between the two, makes the later discharge the departure. If staff filed that care as paperwork and the outcome is the same, the first still stands.

**Test.** `TestADepartureAfterMoreCareIsNotDatedByTheFirst`.

**Cost.** Whoever types up undated care after a discharge, and then changes its outcome with no time, moves it to the day of typing, as in 0.8.0.

**Vital signs alone.** The first fix counted them all. A phone keeps only the latest, so it then gave an old stay another end than the server did, and `TestAPhoneThatWasClosedShowsTheServersWardOrSaysWhatItLacks` failed.
Keeping the set that a fold had picked failed that test too, since a phone thins a chart before the next discharge or correction comes. Now only the first and the last set between two discharges count, by their place in the chain, and all that thins a chart keeps those.
That test passes on 100 seeds, and so does `TestADepartureAfterOnlyVitalSignsIsNotDatedByTheFirst`. If both sets are struck or are paperwork, the first discharge still dates the departure.

# N1116. A patient who has left is back on the board, after a true answer to To sort

**Found by** the judge of clinical truth: seed 52046165. dadb352d has it too.

**How it showed.** A patient came back on a new wristband, which nobody registered. A phone with no server, and with an unchecked clock, merged the wristbands and admitted them. Another phone discharged them. Staff then said, truly, that the care was of a new stay. The chart showed the patient in care, with no mark.

**Cause.** The answer does not say which discharge the new stay follows (N951), so it opened a third stay. The alert for that was raised only if the stay before had two discharges. Here an earlier triage had made a stay of its own, with one discharge and no arrival.

**Fix.** The alert is also raised if the stay before is an unconfirmed return with no arrival. The chart still shows the patient in care, but with an alert that names the discharge. Care that surely follows the discharge settles it.

**Test.** `the-discharge-of-an-unregistered-stay-may-have-ended-a-filed-return.json`, in `TestStoriesThatOnceFailed`. It failed without the fix.

**Cost.** An alert on such charts.

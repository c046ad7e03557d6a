# S56. The report counted guesses as "at least", and a closed mission asked for phones

**Found by** a review.

**How it showed.** The rebuild's report said that at least 10 patients in care lacked records, though a missing record could have discharged each. With no ward, nothing marked them as guesses. After a closing, the overview said that the key leaves the disk once three phones have connected.

**Cause.** The count ignored `place_unsure`, and the "?" was put only after a ward or a bed. The advice about the key ignored the closing.

**Fix.** "At least" counts only patients whom no missing record could discharge, and a guess with no ward has its "?". The console and `status` tell a closed mission only that the key is on the disk.

**Tests.** "the report marks a ward that is a guess, and names those who may be in care", in `unheard.test.js`, and "after the close, the overview still says what is amiss", in `losses.test.js`.

# N395. A list brought in a patient whose status was "D - Died"

**Found by** an independent tester (a model), after [N385](N385-list-brings-in-a-death-with-no-date.md). "DOD: TBD" was brought in too.

**Cause.** A word of death counted only at the start of a status, or after a number. Under DOD, only a date or a yes counted.

**Fix.** Such a word now counts after any code or punctuation, unless what comes before denies it or names someone else. So does a discharge after a short code, and `D` alone under Status.
Under DOD, any cell counts that is not blank and does not say that the patient is in care. Each such row is refused by its line, as one that may say that the patient has left.

**Tests.** `TestADeathUnderAnyCodeIsNotBroughtIn` and `TestACodeForAPatientInCareRefusesNoRow`.

**What it broke (N530, since fixed).** An independent tester (a model) showed living patients refused, for "Aunt (deceased)" under Caregiver status or "Not applicable" under DOD, and "D - Died of wounds" still brought in.
Those are mended by more words (`TestAStatusIsReadAsItIsMeant`). Patterns cannot read a sentence, though: "Not stable - died" is brought in, and "Crushed toes - dead" is refused. 

**Fix.** The patterns are deleted. The operator is asked, and the row waits for the answer. [Lists that ask](../lists-that-ask.md) has the reasons. `TestAStatusInASentenceIsReadAsItIsMeant` tests both answers.

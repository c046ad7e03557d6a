# N395. A list brought in a patient whose status was "D - Died"

**Found by** an independent tester (a model), after [N385](N385-list-brings-in-a-death-with-no-date.md). "DOD: TBD" was brought in too.

**Cause.** A word of death counted only at the start of a status, or after a number. Under DOD, only a date or a yes counted.

**Fix.** Such a word now counts after any code or punctuation, unless what comes before denies it or names someone else. So does a discharge after a short code, and `D` alone under Status.
Under DOD, any cell counts that is not blank and does not say that the patient is in care. Each such row is refused by its line, as one that may say that the patient has left.

**Tests.** `TestADeathUnderAnyCodeIsNotBroughtIn` and `TestACodeForAPatientInCareRefusesNoRow`.

**What it broke, and what is open (N530).** An independent tester (a model) showed living patients refused, for "Aunt (deceased)" under Caregiver status or "Not applicable" under DOD, and "D - Died of wounds" still brought in.
Those are mended by more words (`TestAStatusIsReadAsItIsMeant`). Patterns cannot read a sentence, though: "Not stable - died" is brought in, and "Crushed toes - dead" is refused. `TestAStatusInASentenceIsReadAsItIsMeant` is expected to fail.

**Cost.** A living patient's row is refused, and named, if `D` stands for something else, or if DOD is a date of discharge that is "TBD".
A code that is only a number cannot be read without the list's key, and is still kept as text.

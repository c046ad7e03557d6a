# A form hid a colleague's "See now"

**Found by.** An independent tester (a model).

**How it showed.** Vital signs that flagged a patient came while a discharge was being filled in, and the form said nothing.

**Cause.** All vital signs were routine.

**Fix.** Signs are news if they leave the patient flagged. Normal ones still are not.

**Test.** `TestAFormHearsOfVitalSignsOnlyIfTheyFlagThePatient`.

**Cost.** None known.

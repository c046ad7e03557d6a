# N48. An enrolment that a revocation voided was named nowhere

**Found by** an independent tester (a model).

**It showed** as a bare `whole`, without the phone of a nurse who had joined on the unseen shift, or her unsent allergy.

**Cause.** Such a phone was listed only while the server remembered hearing it.

**Fix.** The roster keeps its void enrolments, and `except` names them.

**Test.** `TestAPhoneThatARevokedServerEnrolledIsNamedBeforeItIsHeard`.

**Cost.** They stay there for good, as revoked phones do. Beyond 32 they are only counted.

# N202. The Register form promised an admission that would not happen

**Found by** the project's own records, as what the fix of N117 had left.

**It showed** for a return from paper that was dated before the discharge's own time. The form said "This admits them again", and the patient stayed discharged.

**Cause.** The warning did not look at When.

**Fix.** With a When, it says that this admits them only if it is dated after they left. It does not compare the two times itself.

**Test.** "registering a patient who had left admits them", in `web/test/identity.test.js`. It was written with the fix, and not run without it.

**What that left (N323), found by an independent tester (a model).** "Only if" was false after a discharge with no When, which a return from paper is put after whatever its date.
The form now says that too. It still does not work out which will happen.

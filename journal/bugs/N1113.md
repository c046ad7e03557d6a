# N1113: a repeated referral gave a later stay a triage that had been replaced

**Found by** the judge of drawn referrals, on seed 5002035.

**How it showed.** A third site had a patient's green triage, whose author had seen the first site's yellow. The patient left and came back.
The first site's file was then taken in again, and the new stay became yellow.

**Cause.** Whether a triage had been replaced was asked only of the present stay. That is right for a new file, which says how the patient is now.

**Fix.** For a repeated or older file it is asked of every stay.

**Test.** `TestARepeatedFileGivesALaterStayNoTriageThatWasReplaced`.

**Wrong guess.** The story's two corrections seemed to be the trigger. They played no part.

# D8: a death with its true time had no effect

- **Found by:** an independent tester (a model).
- **How it showed:** A death or discharge that was dated before the registration was typed left the patient on the board, with drugs due.
- **Cause:** In order of care the registration came after the discharge, and so was taken for a return.
- **Fix:** A backdated discharge takes effect after the arrivals that were written before it (`backdated.go`). One that is dated between two arrivals raises `place`, since it may belong to the first stay.
- **Test:** `TestADischargeEndsTheStayThatItsAuthorSaw`, and the two beside it.
- **Cost:** The order of typing now matters in one case: a discharge from paper, typed after a later move, discharges. `TestTheOrderOfTypingNeverChangesWhatIsCurrent` no longer draws that case.

# Z9: "1 to 20" was one bed

- **Found by:** an independent tester (a model).
- **How it showed:** So were "20 beds" and "1-20 (men)". A line in quotation marks made a ward that no patient was in.
- **Cause:** Whatever was not one form of range was a bed's name.
- **Fix:** More forms of range are read. A name that looks like a count, a list, a range or a remark is refused with its line, and so is a ward whose only bed is a bare number.
- **Test:** `TestBedsAreReadAsTheyWereMeant`, `TestUnclearBedsAreRefusedAndAStoredTableKeepsItsOtherWards`.
- **Not chosen, and wrong guesses:** A plain error, which would have emptied a whole stored table on upgrade for one odd name. Printing the count, which nobody need read.
- **Cost:** A bed cannot be named "x-y" or "12 (window)".

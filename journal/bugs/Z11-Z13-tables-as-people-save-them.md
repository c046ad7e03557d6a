# Z11, Z13: tables were emptied or refused for how they were saved

- **Found by:** an independent tester (a model).
- **How it showed:** With carriage returns for line ends, a table of drugs was all one comment, and a hazard went. UTF-16, a no-break space, "60 mg/24h", a PIN in Arabic digits and the heading "Carer" were refused.
- **Cause:** Five tables each had a check of their own, and none used the reader of lists.
- **Fix:** `control.ReadTable` reads every table through `sheet`, by command and by API, and the clean text is what is stored. A table that was stored with carriage returns is now read too.
- **Test:** `TestEveryTableReadsAsACleanOneHoweverItWasSaved`, `TestATableOfDrugsIsTakenOrItsFaultIsNamed`, `TestATableThatWasStoredWithCarriageReturnsIsReadAsFarAsItCanBe`.
- **Not chosen, and wrong guesses:** Only splitting at carriage returns in `TableLines`. Nobody has checked the lines of such a stored table, and one bad line would have stopped every chart from opening. Those lines are passed over.
- **Cost:** A site that stored such a table should load it again, to hear of any bad line.

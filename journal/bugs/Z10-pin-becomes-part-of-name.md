# Z10: a PIN became part of its carer's name

- **Found by:** an independent tester (a model).
- **How it showed:** "Ada 482913" was a name, which every phone showed. A column headed "PIN code" was dropped.
- **Cause:** Arabic commas were no separators, nothing looked inside a name, and only "PIN" was a heading.
- **Fix:** Those commas separate, and the usual headings are known. A name with four digits in a row and no PIN is refused, as is a heading such as "Code". Every column that is left out is named in a note.
- **Test:** `TestAListOfCarersIsReadOrTheCauseIsNamed`.
- **Not chosen, and wrong guesses:** Taking the digits for the PIN. "Nurse 1024" would get a PIN that everyone knows.
- **Cost:** Such a name needs a PIN, or a column headed PIN. Names that were stored so stay until they are removed.

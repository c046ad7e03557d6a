# Z14: a language file passed its check, and hid a tourniquet

- **Found by:** a review (A6, B3).
- **How it showed:** With its cases translated, every tourniquet read "Task". A plural lost its number, and `{{site}}` fell back to English.
- **Cause:** The check compared only the names of values. Its library passes over whatever it does not expect, and the app's does not.
- **Fix:** A select must have English's cases, and each case must show the values that English's does. `checkSyntax` holds a message to the grammar.
- **Test:** `web/test/translations.json` goes through both parsers, in `TestATranslationIsTakenOnlyIfTheAppWouldWordItRightly` and `translations.test.js`.
- **Not chosen, and wrong guesses:** Counting the braces that the library's tokens account for. A comma between two cases still passed.
- **Cost:** A file that is already stored is not checked again until it is loaded again.

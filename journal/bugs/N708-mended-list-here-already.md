# N708: a mended list said "Here already"

- **Found by:** an independent tester (a model).
- **How it showed:** A row was corrected and imported again. It was called known, and nothing was stored.
- **Cause:** Only the name, sex, age, birth, group and allergies were compared. A changed triage was taken for one that staff had since replaced.
- **Fix:** Every field is compared. A place, a triage or a text need only have been so at some time in the stay. Otherwise the row is refused, and names what the chart lacks.
- **Test:** `TestAMendedRowIsNeverSaidToBeHereAlready`.
- **Not chosen, and wrong guesses:** Writing the change. A list has no date, so an old one would undo later care.
- **Cost:** A row that returns to a place or a triage that the patient had earlier in the stay still counts as known. So does one that only empties a cell, since a blank says nothing.

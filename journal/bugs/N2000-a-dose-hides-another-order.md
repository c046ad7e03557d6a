# A dose took every order of its drug off the board

**Found by** reading the shortcut that spares a long chart its fold.

**It showed** as a due dose that left the board for up to 12 s, with no word, when a colleague gave the same drug under another order, or as needed.

**Cause.** `TakeDose` matched by the drug's name.

**Fix.** It takes only the dose that the record names, by order and number. Any other record that may bear on a due dose has the chart folded at once.

**Test.** `TestADoseTakesOnlyItsOwnOrderOffWhatIsDue`.

**Cost.** A dose that names no order, as from a script, costs a fold. Forms always name it.

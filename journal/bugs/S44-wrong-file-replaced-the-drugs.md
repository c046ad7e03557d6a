# `setting drugs` took an export or a list of names

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** Either replaced the table, so morphine 100 mg no longer warned, and patients' names were offered as drugs. `setting beds` took the classes of drug.

**Cause.** Nearly any line is a valid drug's name, and nothing compared a new table with the present one.

**Fix.** An export, a list of people and a list of beds are refused by name, as are drugs given for beds and beds for classes. A table that drops maximums is refused with their number, until the operator says that this is meant. Stored tables are read as before.

**Test.** `TestAFileOfTheWrongKindIsRefusedByName` and `TestATableOfDrugsDropsMaximumsOnlyIfThatIsMeant`.

**Cost.** A script that removes a maximum needs `--drop-maximums` or `?drop_maximums`. A list of one-word names cannot be told from new drugs, and is taken at a site with no maximums.

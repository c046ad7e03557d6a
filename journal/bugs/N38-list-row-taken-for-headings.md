# N38. A patient's row was taken for headings, and dropped

**Found by** an independent tester (a model).

**It showed** with a row that had no wristband yet, and two cells that spoke of an allergy. As the last row it vanished with exit 0. The fix of E10 had caused it.

**Cause.** Any cell that speaks of an allergy passes for that heading, and two headings make a table.

**Fix.** Such cells count once. A last row that still reads as headings is refused by name. Elsewhere the rows under it are refused, and name its line.

**Not chosen.** Taking a doubtful row for a patient, since a real second table would then be read by the first one's headings.

**Test.** `TestARowIsReadOnlyByItsOwnHeadings`.

**Cost.** A file that ends in an empty second table exits 1.

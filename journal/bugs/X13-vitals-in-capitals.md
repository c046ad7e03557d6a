# X13: `SpO2` and `GCS` vanished from the chart

A review found it on 0.7.0. They raised no flag.

**Cause.** Three short cuts searched the body for the exact name before calling `Record.Get`.

**Fix.** They are gone. `Get` itself missed names such as `bloodgroup` and `sp_o2`, and now finds them. Restricted notes and the carer's name use `event.BodyField`. See [the design](../three-answers.md).

**Test.** `TestTheSpellingOfFieldsNamesChangesNoSummary` folds 300 drawn stories again with their names joined, and in capitals. Also `TestANoteNamesItsReadersInAnyCase`.

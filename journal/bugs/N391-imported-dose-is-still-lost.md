# N391. An order stays in doubt after its lost page is imported as new (open)

**Found by** an independent tester (a model). `import --as-new` brought every dose back, and the overdue order still raised `lost` and was on no due list. It came from the doubting of orders whose doses may be in a gap.

**Cause.** The old positions stay missing, or written off, and nothing names their entries. Only each imported entry says which position it had.

**Attempt.** Leaving out of the loss the former positions of the chart's own records. The test still failed: the rest of the page came back on other charts, which this one does not read. Nor does one returned dose vouch for the rest, since an export can end within a page (`TestADoseThatIsImportedFromALostPageIsNotTakenForOneSinceTheLoss`).

**What is left to try.** The import could note the returned positions in the roster, for `Cleared` and `Sought` to go by. That changes a stored format, and came too late for this release. Undoing the doubt would be worse: a dose that was given would show as due, with no alert.

**Test.** `TestAnOrderIsDueAgainOnceItsLostPageIsImportedAsNew`, expected to fail.

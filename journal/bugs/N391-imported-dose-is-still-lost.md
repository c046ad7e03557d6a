# N391. An order stayed in doubt after its lost page was imported as new

**Found by** an independent tester (a model). `import --as-new` brought every dose back, and the overdue order still raised `lost` and was on no due list. It came from the doubting of orders whose doses may be in a gap.

**Cause.** The old positions stay missing, or written off, and nothing names their entries. Only each imported entry says which position it had.

**Fix.** The ledger gathers those former positions in memory (`ledger/returned.go`): at each stamp, and from each page whose summary shows such an import. So a restart or a replacement has them too, and nothing new is stored.
A page's lost stretch that has come back whole no longer puts an order in doubt. An app asks again when it files an imported entry.

**Wrong guesses.** Going by the chart's own records: the rest of the page came back on other charts, and one returned dose does not vouch for the others. Then we took it that the roster would have to note the positions.

**Tests.** `TestAnOrderIsDueAgainOnceItsLostPageIsImportedAsNew`, `TestAnOrderStaysInDoubtIfOnlyPartOfItsLostPageIsImported`, and `importLostDose` in the app's tests of losses.

**Cost.** A start reads each page of such an import once. The doubt stays if the file lacks any position of the stretch, as it does a second stamp.
An app that files no entry of the import keeps the doubt until it next asks for the chart.

**Its test was flaky** while it was expected to fail. Its server had no `Care`, which every real one has. So whenever the phones had the lost page's counts in time, those were filed under no chart, and seemed to clear this one.

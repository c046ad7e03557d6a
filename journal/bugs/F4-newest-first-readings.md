# F4: readings sent newest first stopped the board

- **Found by:** an independent tester (a model).
- **How it showed:** After 170,000 readings, neither that chart nor the site's board answered within the server's minute.
- **Cause:** The order of care is no plain sort, since it rests on who had seen what. It was made by insertion, so each reading walked past all before it.
- **Fix:** A record is weighed against a bounded number of neighbours: all of them on a chart of up to 2,048, and at least 64. One that precedes them all is placed by its time alone.
- **Elsewhere:** Several other shapes of chart went by the square or worse, and are bounded the same way (`reach.go`). 2,500 splits took 57 s, and now 0.05 s.
- **Test:** `TestNoFoldGrowsWithTheSquareOfItsChart`, which has a shape for each place where a fold could go by the square.
- **Cost:** On a very long chart, a record that is far out of place goes by its own clock. It is not then among the latest. A family with over 64 splits and undone merges, or over 20,000 pairs of a drug and an allergy, raises `too_large`.

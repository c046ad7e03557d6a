# N445. In a rebuild, a dose in a page that has not come can look due

**Found by** a review of N315's fix, and then shown in a test. **Fixed.**

**It shows** while the site is `rebuilding`, if no index names the dose yet. The order is due, with no `lost` alert, on a `?partial` read and on an app that never had the dose.
The chart says that it may lack anything, and the board that records are being gathered. A plain read waits, or gives an early chart, whose orders have `doses_unknown`.

**Cause.** `Sought` is empty until the site has `gaps`.

**Attempt.** I gave `Sought` while `rebuilding` too, in `report/cleared.go` and `charts/answer.go`. The test below then passed, as did those of the server, the API and the app on doses, early charts and rebuilds.
It was not kept, for three reasons:

- It hides doses that are due. Of eight patients with an order and no dose, and one absent page of other people's records, one left the due list and had `lost`. Before, all eight were due.
  Every rebuild begins with absent pages, so this would be usual, where the bug needs a dose that no index names.
- An app keeps a chart's `Sought` until that chart's next answer. I did not show that it asks again when the page proves to have nothing of that chart's, so the alert may outlast the rebuild.
- `Losses` changes with each page that comes, and each change folds every row of the board again. That was not measured at full size.

`KnownSince` does not serve either. It needs a time from which the chart has everything, and a chart that is not early has none, so it would blank every order. It also acts on one read of a chart, and not on the boards or the app.

**Fix.** While a chart is `rebuilding`, whether its doses are due is `unknown`, with no alert. They stay on the board under `due_unknown`, with their times, so none is hidden.
The app applies that as it draws, and the API folds its listed rows again once, when the rebuild ends.

**Test.** `TestAnOrderIsNotDueInARebuildWhileAnAbsentPageMayHaveItsDose`.

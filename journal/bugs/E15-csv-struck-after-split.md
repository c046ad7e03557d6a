# E15: after a split, CSV said that a corrected stop stood

- **Found by:** an independent tester (a model).
- **How it showed:** The chart had the stop struck. CSV had `struck=false`, and filed the correction under the other patient.
- **Cause:** CSV's fold left out orders, so it could not follow a correction through a stop to the order that was moved.
- **Fix:** `AmendingKinds` has every kind that a split follows, and nothing is guessed of the rest.
- **Test:** `TestACorrectedStopFollowsItsOrderThroughASplit`.
- **Cost:** A CSV export reads each chart's orders too.

# N802: continued order is put off

- **Found by:** an independent tester (a model).
- **How it showed:** Morning insulin fell due with the evening's, and a top-up put off daily gentamicin by 21 hours.
- **Cause:** Every referred dose is older than Continue it, and a new order waits after any earlier dose of its drug.
- **Fix:** An offer says which of its drug's last doses it waited after. We first put that on each dose, and the judge failed 18 stories of 1,000, mostly because a dose that is held already is never written again. An order that was switched to another route was due too soon, and is mended by the same change.
- **Test:** `TestOrdersOfOneDrugKeepTheirOwnTimes`, `TestADrugThatWasSwitchedToAnotherRouteStillWaits`.
- **Cost:** Up to 96 names in an offer. A file of 0.7.0 has none, so its orders wait as before.

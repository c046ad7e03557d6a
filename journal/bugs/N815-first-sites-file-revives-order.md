# N815: first site's file revives order

- **Found by:** an independent tester (a model).
- **How it showed:** At a third site, the first site's file offered a drug that the second had stopped, and took away the second's offers.
- **Cause:** Files were ordered only within one sender, and only the last cover made offers.
- **Fix:** A file whose cover has come through another site is older. Each sender's newest cover makes offers, less the first orders that a later site has ended. Undecided offers are passed on.
- **Test:** `TestTheFirstSitesFileRevivesNothingThatTheSecondStopped`.
- **Cost:** A cover names the files and the stops that its sender had seen.

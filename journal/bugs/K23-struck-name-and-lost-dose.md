# K23: the app showed a struck name, or lacked the dose before a struck one

- **Found by:** the project's own records, which gave both as limits.
- **How it showed:** Find had another ward's patient under a name that had been corrected. A summary whose last dose was struck had no dose at all, so another drew no warning.
- **Cause:** Only the board's charts were folded, and cards were put right from that fold. A summary was fetched once, and only added to afterwards.
- **Fix:** A summary is folded for its card at each registration, correction or split. A card with no chart knows which record named it, and loses the name if that is struck.
  A correction or a split has a summary fetched again. Until then its chart, and any form on it, says that it is partial.
- **Tests:** those of `summary_test.go`.
- **What that left, since fixed:** A card with no chart kept a name whose correction it read before the registration, or that a split took away.
  It now remembers the last 64 records that were withdrawn from it. Test: `TestACardWithNoChartDropsANameThatWasWithdrawnInAnyOrder`.
- **As designed:** The inbox is for the phone's own ward, so a summary raises nothing there.
- **Cost:** An id for each named card, and one request for each correction in another ward.

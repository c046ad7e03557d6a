# D5: after a day with no server, a phone hid its own unsent records

- **Found by:** an independent tester (a model).
- **How it showed:** A patient was registered, given an allergy and discharged, all with no server. A day later their chart was empty. A restart brought the records back, after later ones.
- **Cause:** The cache kept only what the board needed, on the ground that the rest could be fetched again. No server had these. At a start the outbox was filed behind whatever was there.
- **Fix:** A chart with a write in the outbox is needed, and so is every chart that is read with it. Unstamped writes are read in the outbox's order, however they were filed.
- **Tests:** `TestUnsentWritesStayOnTheirChartsHoweverLongThereIsNoServer`, `TestUnsentWritesAreInTheOrderThatTheyWereMade`, `agreement_test.go`, which now draws days that pass, and `outages_test.go`, which does so for three apps and a server.
- **Also found:** That property test failed about one run in four, when two writes fell in one millisecond of the real clock. It now has a clock of its own.
- **Cost:** At a site of under three phones nothing becomes safe, so each phone keeps every chart that it has written on.

# N27: with no server, a returning patient's chart had a false "as of"

- **Found by:** an independent tester (a model).
- **How it showed:** The patient was registered again on a phone that had never met their first stay, or had forgotten it. The chart claimed to have all up to the outage, and lacked the old allergy.
- **Cause:** A chart that began with a registration was taken to have no past, until the next list said otherwise. No list came.
- **Fix:** The cache records whether it has a card for every wristband. If not, such a chart says that it may lack an earlier stay, until a server has spoken for it.
- **Test:** `TestAReturningPatientsChartDoesNotVouchForAStayThatThePhoneNeverMet`.
- **Cost:** Such a phone says so of every patient that it registers with no server. A cache from an earlier release counts as such a phone's.

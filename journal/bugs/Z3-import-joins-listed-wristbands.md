# Z3: an import joined two people who were listed alike

- **Found by:** an independent tester (a model).
- **How it showed:** Two sites opened T-1 from the same row of a list. One imported the other's export, and two people had one chart.
- **Cause:** A keyed write's id comes from its text, so it is the same at every site. The import took a first id that was here as proof of an earlier import. Any API write with the same key and body did the same.
- **Fix:** A keyed id proves that only if the record here has the same time, or a phone's record of that chart is here too. Following the refusal's advice showed a second fault: with the wristband changed in the file, the row's records were passed over as known. That is now refused, with the ids to change.
- **Test:** `TestAnImportKeepsApartAWristbandThatBothSitesListedAlike`.
- **Not chosen, and wrong guesses:** Putting the site in a row's key: it mends no stored data, and makes an old list new.
- **Cost:** The import reads each chart here that shares such an id. Only the first four keyed writes of a chart are compared. At a site with gaps, a known id that is on no such chart is still taken for an earlier import.

# N4012: Find said that there was nobody, with no doubt, while syncs were late

**Found by** an independent tester (a model), with no server, on a build that declined most open apps' syncs. It showed without that too, and with a server, in simulated time.

**How it showed.** A minute after ward B had registered Zainab, a search for her name on ward A found nobody, and did not say that the phone was behind.

**Cause.** Find gave the board's doubt, which is of the ward's own charts. The list names another ward's new patient, but only a sync brings the name.

**Fix.** A search fetches the listed patients who have no name here and whose charts lack care, and says that the phone is behind until they come. One that finds nobody says so while any patient's chart lacks care, since a name may have been put right (`lackedNames` in `app/otherwards.go`).

**Test.** `TestAnAppWhoseSyncsAreLateFetchesWhatAScreenNeedsOfAnotherWard`.

**Cost.** Nothing while syncs are on time. When they are late, the summaries of the nameless patients, and the doubt on a search that finds nobody. Renamed patients are not fetched, since that would take every summary of the site at each list.

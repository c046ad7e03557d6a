# N4301: with no server, an app never got another ward's record from over 32,768 positions back

**Found by** a review of [N4011's fix](N4011-other-wards-saved-care-was-never-fetched-in-an-outage.md). The README listed it as what was left of N4010.

**How it showed.** An app's syncs had been late by over nine busy minutes when the server died. A chart of another ward then lacked its allergy for the whole outage, though the hub had it. The app said that it had only part of the chart.

**Cause.** The app asked for the unread positions among the list's last 32,768, and for none once it had read those.

**Fix.** It asks for the newest 32,768 that it has not read. So the search moves back, through all that its syncs have skipped, and stops once the chart's tally shows that the care is all there (`chartcache.Unmet`).

**Test.** `TestAnAppFetchesAnotherWardsCareHoweverLateItsSyncsWere` showed no allergy before.

**Cost.** Such a chart takes more of the air that a hub has to spare: at most what the late syncs would have brought, once.

**Left.** The search does not go back before the app's first sync, beyond the last 32,768 positions. Nor does it for a patient who may have had an earlier stay, since no tally could end it. Either could take the site's whole history. The app says what it may lack in both cases.

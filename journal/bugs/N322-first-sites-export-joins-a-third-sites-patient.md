# N322. The former site's later export joined its patient to a third site's

**Found by** an independent tester (a model).

**It showed** at a site that had imported X, then Y, and then a later export of X. Both had a P-7. The import succeeded, and one chart had two people, with an `identity` alert.

**Cause.** N71's rule looked only at who had written the file's lines. It took whatever chart was here to be this site's continuation of the former one's.

**Fix.** Such a wristband is refused if the chart here has another site's records and none of the former site's.

**Test.** `TestTheFirstSitesLaterPatientIsNotTakenForTheSecondSites`.

**Cost.** The import reads each such chart first. A third site's chart that has only writes through the API cannot be told from this site's own.

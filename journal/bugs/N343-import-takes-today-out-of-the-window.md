# N343. An import took today's earlier records out of what phones can read

**Found by** an independent tester (a model). Nothing was lost: the page was in shares.

**It showed** after 40,000 old records were imported into a page that had 500 of today's. No phone could read those any more.

**Cause.** A page's time is its last stamp, here an imported one. N326 has the same cause.

**Fix.** The page in which an import began is in the window if all that follows it is.

**Not done.** Opening a term for each import would keep such pages apart. Charts go by terms to tell who had seen what, so it could have changed their alerts.

**Test.** `TestTodaysRecordsStayReadableThoughAnImportEndsTheirPage`. With bodies too small to be coded it passed without the fix.

**Cost.** The window is one stretch, so phones keep the imported pages readable too, for about a day and within the window's room.

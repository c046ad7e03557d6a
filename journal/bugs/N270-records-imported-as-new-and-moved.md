# N270. Records that were imported as new lost their old place in a further move

**Found by** a review of [N183](N183-own-export-undoes-later-care.md)'s fix. **Fixed.**

**It showed** when a site that took its own records with `--as-new` was exported, and imported into another. An old triage was current again there, with an alert.

**Cause.** An export lists them last, at their new positions. An import stamps in the order of the file, so their successors were sealed before they had a place to name.

**Fix.** A line gives the old position as `formerly_at`, and `import` sends such lines where they first were.

**Tests.** `TestRecordsThatWereImportedAsNewAreStillReplacedInAnotherSite`, `TestAnImportPutsRecordsOfALostPageWhereTheyFirstWere`.

**Cost.** The command reads the file once more, and holds those lines in memory.

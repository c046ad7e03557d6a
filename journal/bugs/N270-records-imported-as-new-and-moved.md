# N270. Records that were imported as new lose their old place in a further move

**Found by** a review of [N183](N183-own-export-undoes-later-care.md)'s fix. **Open.**

**It shows** when a site that took its own records with `--as-new` is exported, and imported into another. An old triage or bed is current again there, with an alert.

**Cause.** An export lists them last, at their new positions. An import stamps in the order of the file, so their successors are sealed before they have a place to name.

**What would fix it.** The export could give each old position, and `import` could read the file twice to stamp those lines first. That has not been tried.

**Test.** `TestRecordsThatWereImportedAsNewAreStillReplacedInAnotherSite` is expected to fail.

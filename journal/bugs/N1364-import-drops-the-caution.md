# N1364: an import dropped the caution of phones that were given up unheard

**Found by** a model's test on real programs, before any release had it. **Fixed.**

**It showed** after a saved allergy was lost with a server and three phones, which were then written off. The chart had its caution. A new site that imported the export said `whole` with no exception, and that nothing was missing from the chart.

**Cause.** A blind spell is worked out from the roster, and an export has no roster.

**Fix.** An export's first line gives the spells, and the import's record keeps them. The former site's phones cannot be heard in the new one, so only a check of each chart ends its caution.
A site that already had patients marks its own charts of that time too.

**Test.** `TestABlindSpellGoesWithAnExportIntoEachLaterSite`.

# The leads on keeping and rebuilding

**Found by** independent testers (models), some by reading alone.

| Lead | What came of it |
| --- | --- |
| A dose just after a photo took seconds to become safe | Fixed with A8. |
| Copies on phones that had been silent for a day counted | Fixed with A10. |
| A rebuild that lacks photos cuts a page into fragments | Fixed: `A-page-in-fragments.md`, and N60. |
| A page whose index passes 48 MB cannot cross | No new page can be so large. Names now count towards a page's 24 MiB, as `TestAPagesNamesCountTowardsItsBytes` shows. A page of that size from an earlier release was not tried. |
| Entries once stayed unsafe on budgets of 4 MB | Not seen again. It was not looked for on real processes. |

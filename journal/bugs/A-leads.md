# The leads on keeping and rebuilding

**Found by** independent testers (models), some by reading alone.

| Lead | What came of it |
| --- | --- |
| A dose just after a photo took seconds to become safe | Fixed with A8. |
| Copies on phones that had been silent for a day counted | Fixed with A10. |
| A rebuild that lacks photos cuts a page into fragments | Fixed: `A-page-in-fragments.md`, and N60. |
| A page whose index passes 48 MB cannot cross | No new page can be so large. Names now count towards a page's 24 MiB, as `TestAPagesNamesCountTowardsItsBytes` shows. One from an earlier release did show a fault: `N160-page-too-large-to-send.md`. |
| Entries once stayed unsafe on budgets of 4 MB | Seen again on real processes, with drawn writes, kills and blank servers: at sites of four phones, and never in two runs with eight. Each time they were photos, beyond the [room for large bodies](../../docs/internals/design.md#shares-and-room), of which four such phones had about 350 kB. `status` counted them and said what to add. Every other write became safe, and none was lost. We cannot know that the first sighting was the same. |

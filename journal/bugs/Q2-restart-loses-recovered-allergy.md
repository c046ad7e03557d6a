# A replacement served an allergy, restarted, and lost it

**Found by** an independent tester (a model).

**How it showed.** In `gaps`, a chart came from the surviving phone's snapshot. After a restart it was refused, and after the write-off it had no name and no allergy.

**Cause.** The replacement gave phones a snapshot of its own, which had nothing of the missing pages. At its next start it took that one back as the newest, and used the stored one only if there was no other.
A second replacement lost the records in the same way, and had no stored copy at all.

**Fix.** A server starts from the stored snapshot that covers most of what is missing. It no longer replaces a snapshot that has a missing entry. See [the design](../keeping-snapshots.md).

**Test.** `TestNoActLosesWhatOnlyASnapshotHas`: the cases with a restart, and with a replacement.

**Cost.** Phones' snapshots age while the site is in `gaps`.

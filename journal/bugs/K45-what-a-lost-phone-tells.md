# K45. A lost phone tells more than the last day

**Found by** the project's own records. **Open in part.**

**No fix is possible** for what several phones tell together. Any so many phones must rebuild everything, and after the kit's loss they must do so with no key.

**Open.** One phone has every wristband of the mission, with its count of records, in the clear. Only servers need those, so they could be encrypted to the site's servers as handover files are. That changes the directory's format, and has not been tried. The same holds for the snapshot.

**Test.** `TestALostPhoneDoesNotNameThoseWhoLeftLongAgo`, which is expected to fail.

# D13: a merge hid the present complaint

- **Found by:** an independent tester (a model).
- **How it showed:** "Gunshot abdomen" gave way to a "Cut finger" of ten days before, and "unknown" hid a known sex.
- **Cause:** The surviving wristband's registrations always came last, whatever their stay or their content.
- **Fix:** The present stay's come last. An unknown value replaces a known one only as a knowing change. Two complaints of one stay are both shown.
- **Test:** `TestAMergeShowsThePresentStaysDetails`.
- **Cost:** A guessed age of this stay comes before an earlier stay's exact one.

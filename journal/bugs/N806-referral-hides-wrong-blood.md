# N806: referral hides wrong blood

- **Found by:** an independent tester (a model).
- **How it showed:** An undecided hazard of A+ red cells in an O+ patient left no trace at the receiver.
- **Cause:** Neither a unit's receipt nor a hazard travelled.
- **Fix:** The cover names each undecided hazard, and the receiver raises it until somebody decides. The fix for X15 had put it in the transfusion's line. That raised nothing, and missed a hazard that was found after the first file.
- **Test:** `TestAnUndecidedHazardOfBloodIsRaisedAtEachSiteUntilOneDecides`.
- **Cost:** One more field in a cover.

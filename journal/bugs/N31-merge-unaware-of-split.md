# N31: a merge that knew nothing of a split gave the wrong patient an allergy

- **Found by:** an independent tester (a model).
- **How it showed:** A girl was split off a wristband. An offline phone merged her earlier chart into it, and the man had her group and her allergy.
- **Cause:** Only records that a split can move were doubted, and a merge is not one.
- **Fix:** Every record of a wristband that such a merge brought in is doubted, until a split is written by someone who knew of the merge.
- **Test:** `TestASplitDoubtsWhatAnUnawareMergeBroughtIn`.
- **Cost:** None.

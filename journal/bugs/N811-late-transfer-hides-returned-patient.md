# N811: late transfer hides returned patient

- **Found by:** an independent tester (a model).
- **How it showed:** A transfer typed from paper after the return's file took a red patient off every board.
- **Cause:** A file writes no arrival for a patient in care, and its cover did not count as care.
- **Fix:** A cover shows that the patient is here, so one that follows a discharge goes under To sort. A second arrival was rejected, since it would begin a stay for every file.
- **Test:** `TestATransferTypedAfterTheReturnLeavesThePatientOnABoard`.
- **Cost:** A discharge that is dated before a file was taken in needs one press to sort, in stored charts too.

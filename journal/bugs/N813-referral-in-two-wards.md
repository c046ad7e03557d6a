# N813: referral in two wards

- **Found by:** an independent tester (a model).
- **How it showed:** Two wards took in one file with no server, and the patient then left the second ward's board.
- **Cause:** The second arrival was struck as a repeat, with its ward.
- **Fix:** An arrival in another ward is no repeat, and the two are weighed like any two admissions, even if they came in two files.
- **Test:** `TestAFileThatTwoWardsTookInIsOnBothBoards`.
- **Cost:** A stored chart of that kind may come back to a board, to be settled.

# C4: revoking the dead server emptied the list of patients who lack records

- **Found by:** an independent tester (a model).
- **How it showed:** After the card's last step, `missing` named no chart and the report said that no checkpoint had come.
- **Cause:** Server and phones dropped all that the revoked key had signed. The server had the counts and the snapshot only in memory.
- **Fix:** The server stores the checkpoint, the counts and the first snapshot that it took, and goes on naming patients by them. A thief could have signed them, so they are marked `revoked` and `unproved`, and clear no chart. A checkpoint that differs or covers void entries is dropped as before.
- **Test:** `core/server/afterloss_test.go`, and `web/test/losses.test.js`.
- **Later:** Phones still dropped them, which was [N4255](N4255-later-server-lacks-the-missing-list.md).
- **Cost:** Up to about 1.3 MB on the server's disk while records are missing.

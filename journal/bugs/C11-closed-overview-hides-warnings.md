# C11: after the close the overview hid every warning

- **Found by:** an independent tester (a model).
- **How it showed:** A record in no archive was not mentioned. With records missing, the archive's button saved an error as `export.json`.
- **Cause:** The closed overview was one fixed card. The buttons were plain links, drawn once.
- **Fix:** The card has what is in no archive, what is missing, the exceptions and the problems. The links give way to the reason while the server would refuse.
- **Test:** `web/test/losses.test.js`.
- **Cost:** None.

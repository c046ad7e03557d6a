# B15: a revoked server's records came back when the app opened with no server

- **Found by:** an independent tester (a model).
- **How it showed:** A correction that was held for review struck an allergy again, and penicillin drew no warning.
- **Cause:** The cache learnt which positions were void only when a list came, and did not store them.
- **Fix:** It takes them from the phone's roster, as it opens and at each turn of work.
- **Test:** `TestARevokedServersRecordStaysOutWhenTheAppOpensWithNoServer`.
- **Cost:** None.

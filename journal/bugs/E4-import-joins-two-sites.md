# E4: `import` joined two sites' different patients on one wristband

- **Found by:** an independent tester (a model).
- **How it showed:** A site that had once imported from this one sent its export back. Chart 104 became "Amal Haddad or Boris Ivanov", with exit 0.
- **Cause:** One author on the roster made the whole export this site's own.
- **Fix:** Each wristband is judged by its own lines: by their phones, by the terms that they are in, and by whether its first record is here. With gaps here, no other site's patients are taken.
- **Test:** `TestImportJudgesEachWristbandForItself` in `harness/e2e`.
- **Cost:** A former site's phone that never wrote in the first import needs `--same-patients` for a wristband that was begun here since.

# E17: one deep body made `import` refuse a whole export

- **Found by:** an independent tester (a model).
- **How it showed:** A body nested over 100 deep, which 0.3.0 had stored, was refused as a new write would be.
- **Cause:** An export's lines were read by the parser of new writes.
- **Fix:** `ErrTooDeep` comes with the write, and `import` takes it.
- **Test:** `TestABodyThatAnEarlierReleaseStoredIsTakenHoweverDeep` in `service/rescue`.
- **Cost:** None.

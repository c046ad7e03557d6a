# E5: `import` cut what an author had seen

- **Found by:** an independent tester (a model).
- **How it showed:** At a site with 20 photos, an imported discharge replaced nothing, and the patient was back on the board.
- **Cause:** What was seen was restated only through the file's lines. Each event that the file lacked cut the range, and only the newest 16 pieces were kept.
- **Fix:** A range in one of the site's own terms is kept as it is. Where another site's range is cut into too many pieces, by gaps or by live writes, those with the latest records of each kind on the line's own chart are kept first. A line that fills a hole takes the stamped header's link and `seen`, which an export cannot give back.
- **Test:** `restate_test.go` in `service/rescue`, and `TestAnExportFillsAHoleInItsOwnSite` in `service/api`.
- **Cost:** An import keeps up to 16 positions for each kind on each chart. A chart whose records lie in more than 16 pieces can still have its oldest taken for unseen.

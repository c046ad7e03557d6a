# C12: a restart between "Make the kit" and "Start the site" led to a server that could enrol nobody

- **Found by:** an independent tester (a model).
- **How it showed:** The page no longer knew the kit, and advised "Replace a dead server". A replacement waits for phones, and the site had none.
- **Cause:** The kits that a first run had made were only in memory.
- **Fix:** Their public keys are in the blank folder until the first run ends, so the saved kit founds its site by either button. Also, a mistyped site code no longer says to destroy the page.
- **Test:** `service/setup/restart_test.go`.
- **Why not let any kit found a site:** A second founding of a working site would say `whole` with no records.
- **Cost:** One small file in a blank folder.

# N819: referred flag misses colleagues

- **Found by:** an independent tester (a model).
- **How it showed:** With no server, a referred patient's See now showed only on the phone that took the file in.
- **Cause:** Only the form for vital signs set `urgent`.
- **Fix:** Each set that has some sign's last reading is written as urgent.
- **Test:** `TestEveryStayThatAFileBeginsHasTheSendersFlag`.
- **Cost:** Hubs pass a few more sets to the ward for each file.

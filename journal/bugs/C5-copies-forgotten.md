# C5: `caught-up` without a clone's write, or that of a retired phone's copy

- **Found by:** the simulator, seeds 38762341 and 38890263. A review found the causes, and that a restart loses the same notes. They are also listed as K11 and K12.
- **How it showed:** A server that had heard a second device with a phone's key later vouched for the line, with no exception, while that device had a write.
- **Cause:** Boots were not stored during a rebuild, so a reload or a restart forgot them, and a failed read passed for "none heard". A copy of a retired phone was noted only if the server already knew of the retirement, and only in memory.
- **Fix:** `admission` keeps both notes, and they are stored before the device's welcome. A device waits while they cannot be read. The record that ends a retirement names the erased device's boots, so the device that was last heard on the line can be told from it whenever the news comes.
- **Test:** `core/server/copiesremembered_test.go`, each with a restart, and two stories. Both seeds pass on 0.5.0 with this change alone.
- **Wrong guess:** Noting every seated device until it says that it is erased. A server that had met a phone which then retired at another server would have listed it under `except` for ever.
- **Cost:** In a rebuild a welcome waits for a sync of the disk, shared by all that arrive together. A retirement's record is up to 75 bytes longer.

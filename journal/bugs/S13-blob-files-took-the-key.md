# S13. A browser lost its key with Chromium's blob files

**Found by** an independent tester (a model), on 0.8.0, from public reports of disk cleaners. **Fixed.**

**It showed** once the files of large IndexedDB values were deleted. The open app went on taking writes under a key that was only in memory. At its next start it stopped for good, said that the records were still on the phone, and took no new slip.

**Cause.** Both rows of the key are padded so that they get files of their own, which is what lets a revoked phone destroy them. They were checked only at an opening, and a missing file was taken for a fault that passes.

**Fix.**

- A third copy is in the origin's private file system. [The design](../the-browsers-own-files.md) has the options.
- An open app checks all three every 30 s, and writes them again from memory.
- A value whose file has gone is damaged, and not unreadable. The engine then fetches it again, or the site lists it.
- With no copy left, the app says that the browser has cleared the phone, and a new slip joins in a new store. The old one is left as it is.

**Tests.** The first two of `web/test/browserfiles.test.js`; `TestTheKeyOutlivesItsLargeRowsOrItsFile`, `TestAnOpenStoreWritesItsKeyAgainWhenEveryCopyHasGone` and `TestAFullStoreThatLacksACopyOfItsKeyCanStillDelete`.

**Cost.** The check reads 140 kB for each of two stores. An unsent record of over 64 KiB, such as a photo, is still lost with its file, as with any damage to a disk.

# N33. Closing a mission left records in the browser's files

**Found by** an independent tester (a model).

**It showed** as patients' names in the profile's IndexedDB files, on a phone that said that it had erased itself, and after the browser was closed.

**Cause.** Chromium keeps an address's databases in one LevelDB, and rewrites its files in the background, only while it is in use. The app deleted its databases and stopped.

**Fix.** It empties each table, deletes the databases, and then writes and deletes a little until the room in use has stopped shrinking.

**What failed.** Tried on stores of 0.2 to 30 MB, each of these left records at some size: deleting alone, emptying first, dropping the tables in an upgrade, and three
rounds of writing with no pause. `Clear-Site-Data` would take other sites' unsent records too, and needs a server at the app's first address.

**Test.** The last step of `web/test/mission.test.js` searches the files.

**Cost.** Erasing takes about three seconds more. It rests on how Chromium 156 behaves: no browser promises it.

**A revoked phone** deletes its records, but keeps its databases for the writes that await review, and the records stayed in the files.
The same writing and deleting was tried after each of its deletions. Chromium then rewrote its log as a table, with the name still in it.
That ended with [encryption](../encrypted-disks.md#the-browser): the phone moves what it keeps to a new key, and the old key leaves the files. `web/test/erasing.test.js` checks both.

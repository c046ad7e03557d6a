# S14. With the lock file deleted, two processes shared a folder

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**It showed** as two phones that both printed `local`, and wrote over each other. Three of six allergies were lost. A server's folder and a USB copy had the same lock.

**Cause.** The lock was held on a file, and a second process locked a new file of that name.

**Fix.** `durable.Lock` also locks the folder itself, which cannot be deleted while it has files. Windows does not delete an open file.
A store keeps no file open, so its owner would also have written into a backup that was put in its folder's place. It now checks before each change that the path still names the folder that it locked.

**Tests.** `TestDeletingTheLockFileLetsInNoSecondOwner` and `TestAnOwnerDoesNotWriteToAFolderThatHasTakenItsPlace`.

**Cost.** One open file, and two `stat` calls for each write. A file system that cannot lock a folder, such as NFS, has only the file, as before.

# When a browser's own files go

A browser keeps the app in Cache Storage, and its records and their key in IndexedDB. Testers lost each by plain means: a power cut ([S11](bugs/S11-torn-caches-stranded-a-browser.md)), a full disk ([S12](bugs/S12-full-disk-dropped-the-engine.md)) and a disk cleaner ([S13](bugs/S13-blob-files-took-the-key.md)).

## Where the key goes

It must be committed with the first records, outlive the loss of the large values' files, and be gone from the disk once a revoked phone has replaced it.

| Option | |
| --- | --- |
| A small row | It outlives a cleaner, but lingers in the database's shared files once it is replaced. That is what the padding was for. |
| Only write the rows again from memory | It saves an app that is open. A cleaner usually runs while the browser is closed. Kept, as a second guard. |
| The key itself in the private file system | Safari protects a stored WebCrypto key with its keychain, and a bare file would give that up. |
| The wrapped key in the private file system, and its wrapper in a small row | Chosen. The half that lingers is of no use alone, and a stale file fails to unwrap. |

The file cannot join a transaction, which is why it was turned down as the only copy. As the third it need not: it is written after the commit, and checked at each opening.

The first draft left the mending to the next commit, as it had been for a damaged row. Every store of 0.8.0 lacks the third copy, so a full one would have needed 140 kB before it could delete anything. Mending is now a commit of its own.

## The app's files

The first draft deleted a cache as soon as it failed. But the same error comes when the browser's storage process dies, and with no server that would have thrown away a whole app. A cache is now replaced only with a fetched file in hand.

Two ways to open with no server just after a cut were weighed, and not built:

| Option | |
| --- | --- |
| A second copy of the app in IndexedDB, which can be synced | It takes 25 MB more. After a first install, the worker's own script is in files that Chromium does not sync either, so nothing would be there to serve it. |
| Fall back to the release before an update | The newer engine may already have changed the store, which the older one need not understand. |

# Q22. Another site's kit encrypted an old folder

**Found by** an independent tester (a model).

**It showed** as a folder of 0.6.0, with a damaged identity, that then refused its own kit.

**Cause.** A kit was taken if it opened the records, and any key opens a store that is not encrypted.

**Fix.** Before a folder gets a new identity, its roster must not be another site's.

**Test.** `TestAnUnencryptedFolderWithNoIdentityRefusesAnotherSitesKit`.

**Cost.** A folder that 0.7.0 encrypted in that way is not mended. Rebuild from the phones.

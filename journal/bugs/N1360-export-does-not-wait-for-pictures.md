# N1360: the API's export did not wait for a rebuild's pictures

**Found by** a model's test on real programs, before any release had it. **Fixed.**

**It showed** when a server restarted while a picture was on a slow link. `status` said `rebuilding` and the command refused, but `GET export` at once gave a file named `whole` that lacked the picture.

**Cause.** The command applied the rule to the snapshot that it took, and the API did not.

**Fix.** An export's snapshot has that standing already, so no caller applies it.

**Test.** `TestAnExportWaitsForThePicturesOfARebuild`.

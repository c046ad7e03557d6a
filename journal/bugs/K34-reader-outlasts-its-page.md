# K34. A sync or an export that outlasted two minutes was cut short

**Found by** the simulator, for a sync. An independent tester (a model) saw an export to a slow reader cut short (N24). **Ending:** fixed.

**Cause.** A reader has decoded pages in view. One that is replaced loses its files two minutes later, and the runs that it was made from may be gone too.

**Fix.** A page only gains. So a reader whose files are gone gets the page's latest version, less what that has gained (`ledger/replaced.go`). Its answer is the same, byte for byte.

**Not chosen.** Keeping files for as long as a reader lives. Views have no end, and one that is forgotten would fill the disk.

**Test.** `TestASlowReaderGetsItsPagesLongAfterTheyWereReplaced`.

**Cost.** A few hundred bytes for each page that has been replaced. A reader still fails, and says so, if the history itself shrinks, as at a server's revocation.

# N131. At a closing, phones with shares of a written-off page could wait for ever

**Found by** the simulator, in the first 1,500 schedules that drew closings: seeds 644 and 1161. K37's fix was incomplete.

**It showed** as phones that stayed "Not erased yet" at a site that said `whole`. It takes no forgery: twelve phones of a site that needs seventeen give the essentials, the rest is written off, and they wait.

**Cause.** A phone is released once the server has its symbols of written-off pages. But only a rebuild fetched symbols, and only those that it could use: no more than decode, and none of essentials that it had under another seal. A share that failed its proof, as a revoked server's does, was fetched and not counted.

**Fix.** At a closing the server asks each phone for whatever symbols of written-off positions it lacks (`core/server/scraps.go`). A share that fails its proof counts, and now outlives a restart, since its phone may be gone.

**A wrong first fix** let the phone go if the server had the page's essentials. That mended the test, and 8 of 120 small stories still hung. In some the essentials were of another seal, and the symbols of the right one were needed.

**Tests.** `TestPhonesEraseTheirSharesOfAWrittenOffPageWhoseEssentialsAreBack`, `TestADoubtedShareOutlivesARestart`, and the story `closing-with-symbols-that-no-rebuild-wants`.

**Cost.** The last symbols of each such page go up at the close, one page at a time from each phone.

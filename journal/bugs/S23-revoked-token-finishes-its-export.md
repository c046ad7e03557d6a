# S23: a revoked token was sent the rest of its export

**Found by** an independent tester (a model), on 0.8.0. A caller had 1 MB when its token was revoked, and got the other 52 MB.

**Cause.** A token was checked only when its request arrived.

**Fix.** Every request that needs a token looks for that token's revocation before each 64 KiB that it sends, and after each read of its body. One that lasts a second also asks the roster each second, for a revocation from another server. An answer that has begun is broken off, and any other is a 401. That covers exports, uploads and readers who wait on the feed.

**Test.** `TestARequestEndsWithItsToken`. It failed before.

**Cost.** One goroutine for each request, and a look at the folder for each write. What the system's buffers held by then still arrives.

# N1020: a second change of kit locked the files from before it

**Found by** an independent tester (a model). 0.7.0 has it.

**How it showed.** Kit 3 opened no handover file or USB copy that was made under kit 2, though nobody had revoked a server.

**Cause.** The first change counted as a revocation, so files were sealed for kit 2's root secret, which kit 3 lacks. But a server of kit 1 never had kit 2's shared key.

**Fix.** A phone seals for the shared key unless a revoked server may have that one.

**Not changed.** A later kit's USB copies stay private, and the guide now says so. The server that changes the kit writes the whole copy again, and rival kits would otherwise share one folder's name.

**Test.** `TestAPhonesFileFromBetweenTwoChangesOfKitOpensAfterTheSecond`.

**Cost.** None.

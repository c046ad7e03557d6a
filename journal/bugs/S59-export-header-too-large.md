# S59. With many phones written off, every export failed behind nginx

**Found by** an independent tester (a model).

**How it showed.** With 100 phones written off, the `Lifeboat-Standing` header had 6 kB, and nginx answered 502.

**Cause.** The header named every exception.

**Fix.** It is cut after about 2,000 bytes, and then says that the status has more. The limit is in bytes, since one Arabic letter takes six there.

**Test.** `TestAnExportsHeadersPassAProxyHoweverManyPhonesAreRevoked`.

**Cost.** The line that `export` prints is cut too.

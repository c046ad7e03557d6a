# N4104. Each chart's fingerprint keeps a copy of its largest entry

**Found by** a heap profile of a server that was writing an archive of many charts.

**How it showed.** The sums of 400,000 charts held 346 MB more than their fingerprints need. With a body of 30 kB on each chart, each would hold that. So would each chart in the list of those in use, and in the check of an archive.

**Cause.** `event.Fingerprint` kept the buffer in which it had encoded its entries.

**Fix.** All fingerprints share a pool of buffers.

**Test.** `TestAFingerprintKeepsNoCopyOfAnEntry`.

# N160. An earlier release's page of long names cut every phone off at each sync

**Found by** trying a lead of an independent tester (a model) on real processes. **Fixed.**

**It showed** after 0.5.0 had stamped 5,000 writes, each naming 32 charts with long random names. The upgraded server made a page of 78 MB of them. A transfer may have 48 MiB, so every phone that was sent it hung up, twice a second. Nothing was lost, since the phones kept their small runs.

**Cause.** A page's parts were ended by the size of their bodies alone. New pages count names too, but a page that is already full cannot be closed earlier.

**Fix.** A part also ends at 24 MiB of names, which no new page reaches. A stored page that is too large is not sent, is sealed again in parts, and is then removed.

**Test.** `TestAPageThatIsTooLargeToSendIsSealedAgainInParts`.

**Cost.** Such a page is compressed once more, which takes about a minute.

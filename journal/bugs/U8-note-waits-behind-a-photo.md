# A long note stayed local behind a photo that fitted nowhere

**Found by** an independent tester (a model). Every holder declined a surgeon's third photo. Her operation note of 9 kB was never offered.

**Cause.** A refusal shut a holder out of a whole lane for a while, and the author then began again with the lane's first write.
The same mistake had a second form: a parcel is taken whole or not at all, so a note that was written just *before* the photo, with no
hub in reach, was packed with it and refused with it. So were the doses of a backlog whose first 64 kB did not fit.

**Fix.** `mesh/refusal.go` withholds only what would fare no better. A refused parcel of several writes is halved. A refused single
write holds back those that are as long, and no others. Those get a turn each before the refused one is tried again, since they
may pack smaller. A holder that refuses under 1 kB, or does not answer, is still left alone altogether.

**Dropped.** Withholding only the refused write: twenty photos that fit nowhere would take twenty times the air.

**What failed.** The first version halved down to one write, however short. `copies-go-past-full-phones` caught it scraping single writes
into the last few hundred bytes of phones that were full.

**Test.** The story `copies-go-past-a-photo-that-fits-nowhere`.

**Cost.** Finding what fits sends a refused backlog's parcel about twice over, once for each holder.

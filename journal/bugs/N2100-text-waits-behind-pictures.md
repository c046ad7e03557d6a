# N2100. In a rebuild, old text waited behind pictures

**Found by** the drill `raid`, at full size. The wait is fixed. **Pictures still come back slowly.**

**It showed** as a server that stood at half to two thirds of its 470,000 entries for one to two minutes, while pictures crossed on a third of the air.

**A first cause.** The ledger decodes newer pages first, and each picture that came put its page back in the queue, ahead of older text. A page that has only pictures to take in now goes last. That was not enough.

**The main cause.** The pictures on a chart that somebody has opened go before the older history, and staff open charts all the time. Each such picture was asked of about 48 phones by itself, 8 kB at a time, with four requests in flight.

**Fix.** Opened pictures take turns with the older history, and one request takes a phone's symbols of several. All the text was then back after 30 s, and not 105.

**Left.** The 930 pictures took 1,156 s, where the air needs 163. Once the records are back, syncs, new shares and the phones' reports take most of it. One run each, with the pictures that were back after about 280 s:

| Build | Pictures |
| --- | --- |
| With the fix above | 402 |
| And no snapshots ([N4356](N4356-missing-pictures-fetch-every-snapshot.md)), which lets syncs begin sooner | 198 |
| And a weight of 1/32 in place of 1/512, which is kept | 388 |

A larger weight would hold up the syncs that protect new writes, and was not tried. Reports and seals take a fifth to a quarter of the air meanwhile, and nobody has looked at why.

**Tests.** `TestOldRecordsDoNotWaitForNewerPictures` and `TestOpenedPicturesShareRequestsAndTakeTurnsWithOldRecords`.

**Expected to fail.** `TestPicturesComeBackAtHalfTheAirsRateAfterARaid` plays a small raid in simulated time. After twice the time that the air needs, 40 to 54 of its 128 pictures were back in six runs. All took 4.3 times that time.
New shares took 18 s of the air, reports and seals 8, and the pictures themselves 24. With all the pictures in a few pages, whose sharing begins only at the end, it took 1.7 times.

# N3040: a picture that was lost in an outage put every chart in doubt

**Found by** an independent tester (a model), before 0.9.0. With no server, a phone's later records were copied ahead of a 12 MB X-ray, and the phone was then lost. Every dose at the site was in doubt, and after the write-off the board, the blood list and the report refused.

**Cause.** The server saw only a hole in the phone's counters, which could be anything.

**Fix.** A write that follows pictures says how many, in a field that its author signs. The server counts that part of a hole among the missing pictures, and not the records. To guess from the `photo` record would have been unsound, since a program may write a dose between a picture and its photo. To copy bare pictures between phones would have changed every store of carried writes.

**Later.** A picture that was its boot's last write still counted as a record. A phone now carries the count across a restart, from its outbox, and what exceeds the new boot's own writes is of the boot that its link names. Three cases of the test failed before that.

**Test.** `TestALostPictureThatNoServerSawIsNoLostRecord`.

**Cost.** Three bytes on a write that follows a picture. A picture of 0.8.0 still counts as a record if it is lost so. A lost picture that no `photo` names is on no chart's list.

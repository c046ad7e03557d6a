# N3810: an accepted record was in neither the history nor the review list while a roll call waited

**Found by** `TestNoActClosesAWayBack`, when the power was cut some 50 ms into `review accept`. The USB copy had the acceptance and a picture's stamp, but not yet its body there. A blank server on that copy alone took the picture from its wrapper, and then showed it nowhere.

**Cause.** The fix of S24 leaves accepted records out of the list while the history may still bring them. It counted the roll call as such a time. With few phones or none, that lasts a whole sync period, five minutes by default, although nothing is on its way. Nothing was lost: the record was in the queue's store, to be listed when the roll call ended. Any kind of record could be hidden so.

**Fix.** An accepted record is left out only while the server is fetching or filing something. A wait for phones does not count. The operator can then accept it again, which stamps it or fills its hole.

**Test.** `TestAnAcceptedRecordWhoseCopyDiedIsListedWhileTheRollCallWaits`, for an allergy and a picture. Both failed before.

**Cost.** A replacement that has heard few phones may list a record whose accepted copy is on a phone that is still away. It cannot be rejected, and it leaves the list when that copy comes.

# A7. A phone that keeps everything never got back a lost page

**Found by** an independent tester (a model).

**It showed** as 0 of 500 records coming back from that phone after one flipped bit, and 500 of 2,000 after its budget was raised.

**Cause.** A page was sent only if the phone had no index of it, and the tail only once. Salvage and pruning leave the index.

**Fix.** `syncs/refill.go` sends again what a phone lacks whole, where it fits. A report does not say how full a phone is, so tries are spaced by pauses that double up to an hour.

**Test.** `TestAPhoneThatKeepsAllIsSentWhatItHasLost`, `TestAPhoneThatKeepsAllIsRefilledOnceItHasRoom`.

**Cost.** A phone that is nearly full may be sent a page that it prunes again, in the end once an hour. A refill leaves a tenth of the room free.

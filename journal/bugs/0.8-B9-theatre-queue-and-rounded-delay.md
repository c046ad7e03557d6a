# B9: the theatre's queue is too long, and a delay is rounded up

**Found by** a model using the app. **Fixed.**

The queue had everyone with an open request. It now leaves out those triaged black, and those whose ward is named as a theatre, unless their request is for later. A theatre with another name, such as "tent 5", cannot be told from a ward.

From 115 minutes a span was rounded to hours, which is just where a tourniquet is judged. It now has its minutes up to 12 hours, and is never rounded up to an hour or a day.

**Test:** `TestTheQueueForTheatreHasNobodyWhoIsThereOrTriagedBlack`, and `web/test/shift.test.js`.

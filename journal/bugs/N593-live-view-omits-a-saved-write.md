# N593. With no server, a colleague's view could lack a saved write and not say so

**Found by** the soak, at seeds 3242897 and 3248600.

**It showed** after an author's app had restarted. A colleague's view claimed to have all that the author had written beyond some position, and lacked one such write. Nothing was lost: the write was safe.

**Cause.** An author does not post writes that have long been safe. It gives their highest position instead, and an app whose charts stop short of that says that it may lack records.
That position was stored only when the newest write so far left the outbox. But a live write can be stamped ahead of its phone's backlog. The older writes then became safe later, at higher positions, and nothing stored those.

**Fix.** The trace is stored whenever any part of it changes. Its format is the same.

**Test.** `TestTheHighestSafePositionOutlivesABootWhicheverWriteHadIt`.

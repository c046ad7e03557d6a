# Every write was back, and the site stayed in `gaps`

**Found by** an independent tester (a model).

**How it showed.** A server restarted, and was stolen. Its replacement revoked it, and the operator accepted the night shift's records. They got new positions, and their old ones were missing for good, so there was no board.

**Cause.** After its restart the old server had sealed the page again, in a term that the revocation did not list. So the entries went to review, though their positions were valid. The queue kept only the events, and a position cannot be filled without its stamp.

**Fix.** The queue stores the whole entry if its position is valid and empty, and acceptance seals it there. Review is not skipped.
The same gap had two other routes: the event came back without its stamp, from a stick or a spare, or its phone sent it again. So an excluded entry also fills an empty position if the history has that very event, byte for byte.
That mends a site of 0.7.0's only if a phone or the server still has the run. Otherwise the operator writes off those positions, which loses nothing.

**Tests.** `TestAnAcceptedEntryGoesBackToItsOwnPositionIfThatIsValid` and `TestAGapIsFilledIfItsEventsWereAcceptedWithoutTheirStamps`.

**Cost.** Such an event is stored twice on the server.

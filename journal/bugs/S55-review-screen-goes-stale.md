# S55. The review screen went stale

**Found by** a review.

**How it showed.** If one record came as another was accepted, the list still had the old one. "1 record accepted" stayed above a later failure. Accepted records were listed as "Written before the revocation".

**Cause.** The list was asked for again only when a count changed. Nothing cleared the last success. The card lists all of a phone's records that are in the charts.

**Fix.** The status counts operators' `acts`, and the screen watches that too. Each decision clears the last. The card says what it lists: leaving out later records would go by a thief's clock.

**Test.** "the review screen follows a record that comes as another leaves, and keeps no success above a failure", in `unheard.test.js`.

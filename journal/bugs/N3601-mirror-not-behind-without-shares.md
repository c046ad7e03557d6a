# N3601: a mirror was "0 behind" while shares had yet to reach it

**Found by** an independent tester (a model). On a slow link, a file's shares took minutes to cross while `status` said that the mirror lacked nothing. The server died, and the second file brought back 4 of 30 photos. A stick could be `current` in the same way.

**Cause.** Only whole entries were counted, and the server took a share for delivered once it was queued.

**Fix.** A mirror confirms each share once it is stored. Until then its records count in `behind`, and a stick is not `current`. Shares that a busy fetcher held back are sent as soon as it rests.

**Test.** `TestACopyIsBehindUntilItHasStoredTheSharesThatWait`.

**Cost.** One small message for each share.

# N164 to N166. A clock that was wrong for a moment did harm for months

**Found by** an independent tester (a model). **All are fixed,** and their tests are in `wrongtimes_test.go`.

## N164. One fast stamp kept all later records readable on every phone

**Cause.** The readable window began at the oldest page that was new enough, which a page from the future always is.

**Fix.** It reaches as far back as new pages most outnumber old ones. A page from the future counts for nothing behind an old one, and nor does one that an import has backdated.

**Cost.** If a slow clock has stamped more of the last day's pages than came before them, those earlier ones leave phones early. They are safe in shares.

## N165. It made offline doses late after every restart

**Cause.** A start took the latest time of any run as the floor for new stamps, though the site had since given that time up.

**Fix.** A stamp that is far ahead of the server's clock is passed over, if the last stamp of the earlier terms is not.

**Cost.** If the last stamp is an import's, a server whose clock is over five minutes slow goes by that clock.

**Left.** In a rebuild, the "last hours" of an early chart are counted back from now at such a site, and not from the last stamp. The chart states the time truly.

## N166. When a running server's clock went back, leavers counted for that much longer

**Cause.** The time of contact was kept by the wall clock alone.

**Fix.** When that goes back, each time of contact is worked out again from the monotonic clock.

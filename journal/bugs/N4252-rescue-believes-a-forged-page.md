# N4252. A rescue believed a stolen server's forged page

**Found by** the project's own records, as what [K42](K42-revoked-server-keeps-powers.md) left. **Fixed.**

**It showed** when a phone had a page that a revoked server's key had sealed afresh, with another blood pressure. A rescue put that in its history, and reported no gap, though the roster had the true page's fingerprint.

**Cause.** Only a server compared pages with what had been vouched for.

**Fix.** A rescue makes the same comparison, with the server's own code. If a page differs, it notes the forgery on its roster in memory, and sorts the runs again. The true page is then taken if any phone has it. If none has, its records are missing, and the forged ones are for review. The report names the page.

**Test.** `TestARescueFindsARevokedServersForgery`, which failed before.

**Cost.** After a server's revocation, a rescue keeps its runs in memory twice until the comparison ends. As on a server, a part of a page cannot be compared.

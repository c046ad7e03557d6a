# N241. Revoking a lost server hides its missing entries

**Found by** an independent tester (a model). **Open.** No fix has been tried.

**It shows** where lost pages are known only from phones' reports or a write-off, and no checkpoint covers them. After the revocation 4,801 of 4,803 were void, and after a restart nothing listed them.

**Cause.** A revocation allows only what a seal, a signature or two phones bear out (K17). Void entries are counted from phones' reports alone, and not from the roster's lost ends.

**No test.** Two tries at one in a single process did not show it: something there still bore the positions out.

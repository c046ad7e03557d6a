# N232. Revoking a server took K44's flags off, and brought N55 back

**Found by** an independent tester (a model).

**Cause.** Of a void record only listed fields are passed on. The two fixes added fields, and did not list them.

**Fix.** A flag stands, as do the positions that a token's revocation knew of, and a renewal's time. None of them gives a right.

**Tests.** `voidflags_test.go`.

**Cost.** A thief with the old server can flag outside writes. They stay in the history, and `review accept` clears the flags.

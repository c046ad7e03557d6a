# N1067 and N1068: a later kit's certificate is refused

**Found by** an independent tester (a model). Both came of R7's fix.

**N1067 is open, and has no test.** From the third kit on, a client that has failed six handshakes is shown the inherited chain for twelve more (`kit/refusals.go`). The guide has each device remove its old certificate first, which causes the six.

**N1068.** Each of two rival kits has its own authority, so the loser's certificate verifies no server of the chosen kit. That is as it must be, and the guide now says to replace it.

# N571: saved records stay thin until phones next sync

Fixed. 0.6.0 has it too. An independent tester (a model) saw it in 8 of 8 runs on real processes.

**To see it.** Run six phones. Destroy two of them with the server, rebuild, and write the two off. Up to 545 saved records then stay short of copies for 215 to 250 s, though four nearly empty
phones are connected. Meanwhile `status` and the log ask for more phones or larger budgets, which would not help. It then mends itself, and nothing is lost.

**Cause.** Only a request to sync said how much room a phone has. `Recopier.Send` gave no copy of a page that could still be decoded to a phone of unknown room,
and a phone that had synced just before the outage waited a whole period. For the same reason a new server could not say how full the phones were.

**Fix.** The first `Report` on a connection carries the phone's room. Putting it in every one made idle syncs cost more, which a test caught. The recopier's case for an unknown room is gone.
`TestCopiesAreMadeAgainAfterARebuildWithNoSync` failed before it.

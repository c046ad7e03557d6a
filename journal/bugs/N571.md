# N571: saved records stay thin until phones next sync

Open. 0.6.0 has it too. An independent tester (a model) saw it in 8 of 8 runs on real processes.

**To see it.** Run six phones. Destroy two of them with the server, rebuild, and write the two off. Up to 545 saved records then stay short of copies for 215 to 250 s, though four nearly empty
phones are connected. Meanwhile `status` and the log ask for more phones or larger budgets, which would not help. It then mends itself, and nothing is lost.

**Likely cause,** from reading only. `Recopier.Send` gives a phone no copy of a page that can still be decoded until that phone has synced with this server, since only a sync says how much room its shares need.
A phone that synced just before the outage waits a whole period.

**Not tried.** The first report of a term could carry the phone's room. It has no test yet.

# The airtime of an ordinary day

At 60 writes a second, routine traffic took 32 to 35% of the channel, against a limit of a third. We counted five minutes of it by
message, in the model that `grants.md` describes.

| Share of the airtime, % | Before | After |
| --- | --- | --- |
| Pages, once to each phone | 22.6 | 21.8 |
| The tail, which comes again as a page | 2.4 | 0.4 |
| Writes and receipts | 3.5 | 3.5 |
| Copies to keepers | 1.9 | 2.0 |
| Acknowledgements, pings and reports | 0.9 | 0.9 |
| Contention and loss | 1.0 | 0.8 |
| All | 32.3 | 29.3 |

We expected to find entries crossing twice, and few did: only one phone every 10 s took the tail. Now one does every 30 s, and never one that is known to be slow.
A rebuild may then have to take half a minute of entries from keepers' small runs, in place of ten seconds. The change in pages is mostly the luck of which phones met two.

The real drill gave 28.2, 29.2 and 30.8% on the seeds that had given 32 to 35%. Write to safe was 333 ms at p99. Its worst ten
seconds were 0.5 to 0.75 s in the model, where the released code had 0.4 to 0.6 s; we did not see the 2.9 s of an earlier build again.

Phones skipped the tail only while a page filled within one sync period. At 50 writes a second they would all have taken both,
which we work out at more airtime than 60 a second needs. The threshold is now two periods.

## What is left

Over half of the airtime in use goes to the 20 slow phones, most of it for pages. They could be sent only their ward's charts, and so could the
phones that keep no more than that. We estimate 5 and 3 points. Neither was built: the first changes what a phone shows
offline because of where it stood, and the second needs the server to know each phone's scope.

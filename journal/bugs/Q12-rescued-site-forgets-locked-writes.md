# A site made from a partial rescue said `whole`

**Found by** an independent tester (a model).

**How it showed.** A rescue named two writes that it could not open. The site that imported it had no exception, and the chart was not marked.

**Cause.** A file tells of gaps by position, and these writes never had one.

**Fix.** The rescue gives them the positions of a made-up term, and names their ids beside it. Everything that knows of an import's gaps then counts them: the status, charts, phones and later exports. A later import closes each gap whose write the site has by then.
A separate list of ids would have needed a second rule in each of those places.

**Test.** `TestARescueGetsWhatHoldersCarryOrItsNewSiteSaysThatItLacksThat`, which also checks that the exception ends.

**Cost.** Two partial rescues that lack different sets count a shared write twice. A site that was made from a rescue of 0.7.0's learns nothing until the phones are rescued again.

# N4353. A stopped order came back on a summary, and was plainly due

**Found by** an independent tester (a model), by two routes.

**How it showed.** An order was written in one outage, and stopped once the server was back. In a second outage within five minutes, the patient's new ward showed it as due. The same showed on a `whole` site after a rebuild had stamped the order a second time.

**Cause.** A summary omits an ended order with its stop, and the cache noted the omitted entries by their numbers. A hub's old post has no number, and a second stamp has a new one. The cache's second reading of the engine's runs would have mended the first, but was done only once in a boot.

**Fix.** A summary that gains an order which is older than the list, with no stamp or a late one, puts its doses in doubt until the rest has come. An omitted order that was stamped late is shown only with all that was omitted, since its stop may have the earlier number. The second reading is done again after each cut.

**What was not chosen.** To have hubs forget their posts once a server is back. One phone that cannot reach the server keeps a hub at work, so there is no such moment.

**Left.** The rule goes by the author's clock. One that is fast by just the time that the order waited would hide it.

**Tests.** `TestAnOrderThatWasStoppedBetweenTwoOutagesIsNotDueAgain` and `TestASecondStampDoesNotReopenAnOrderThatASummaryOmitted`.

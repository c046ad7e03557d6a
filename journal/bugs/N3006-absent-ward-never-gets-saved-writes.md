# N3006: a ward that was away never got the writes that were saved meanwhile

**Found by** an independent tester (a model).

**How it showed.** A ward's Wi-Fi was down through a restart. The server then died, and the ward was in reach of a hub for four sync periods. A raid that left only that ward lost all 20 writes.

**Cause.** The server called writes widespread by the phones that it had heard in the last 10 minutes. Authors then forgot them, and nothing else spread saved records.

**Fix.** A server that has just started waits those 10 minutes for every ward on the roster. For a longer absence, a hub has two of the ward's phones fetch the last day's runs that they lack. Waiting for ever was the other choice. One unused ward would then have had every author spread up to 1 MiB in each outage, and it would not cover the API or a closed app.

**Test.** `TestEveryWriteSpreads`, to a ward that was away.

**Cost.** Up to 9 bytes in each `Holding`, and one in each `Spread`. Runs cross only for a ward of which no phone in reach had synced within 1.2 periods of its hub, at 256 kB a second for all.

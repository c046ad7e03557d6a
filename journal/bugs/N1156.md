# N1156: the search for planted secrets failed by chance

**Found by** a full run with the race detector, on a machine with a load of about 200.

**Cause.** The test restarted its server and at once asked for the status. `status` waits a second for a server, and this one had not
begun to listen. Its spare had also taken over meanwhile, as it should. The product was right both times.

**Fix.** The test waits until the server listens, and pauses the spare for that restart. The restart is only set-up: the commands, the
cuts and the search are unchanged. With 8 s put between the stop and the start, it passed twice.

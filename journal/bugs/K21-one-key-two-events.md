# K21. One API key can give two events, and two keys one

**Found by** the project's own records.

**One key, two events: no fix is possible.** The key's first write is on three phones that are away, and the server is blank. It has the same inputs as if the key had never been used, when it must take the write, since care does not wait. Dropping either later would lose a confirmed record. So both stay, `key_clashes` lists them, and sending either again gives an error that names both. It takes a caller who uses one key for two different writes. Test: `TestTwoEventsUnderOneKeyAreShown`.

**Two keys, one event: fixed.** Equal writes under keys whose 48-bit hashes collided counted as one. Among 100,000 writes that are equal byte for byte, the chance is about 1 in 56,000. Two such keys took under 45 million tries to find.

**A first attempt.** I put the key into the hash that makes the id's counter, and the second write was then refused. But every stored write's id changed with it: a write that an earlier release had taken, sent again, was told that its key had been used for a different write. Looking for the old id first mends that only on a server that has recovered it, and a blank one would record the dose twice. That is likelier than a collision, so it was undone.

**Fix.** The event's `after`, which an API write did not use, has 48 more bits of the key's hash. The id is as it was. The index of stamps already saw every `after`, so it keeps those bits, and a repeat reads no page. The second key gets 422.

**Tests.** `TestEqualWritesUnderTwoKeysThatCollideAreNotOneEvent`, across a restart and a rebuild. `TestKeysThatCollideGiveAnError` had asserted the fault.

**Cost.** About 6 bytes of index and 8 of memory for each API write. A write that 0.5.0 stored or an import brought has no such bits, and a blank server cannot compare with one that it has yet to recover.

# F5. A million small writes through the API killed the server

**Found by** an independent tester (a model).

**It showed** as 0.9 KiB of memory for each write, where a phone's takes a tenth of that.

**Cause.** An outside write's idempotency key is its boot number, so each was a boot of its own in the index of stamps, with a chunk made for 64 events.

**Fix.** A key with one event and one stamp is kept as 16 bytes in a map (`order/outside.go`). It becomes a boot only when a second stamp or a second write comes.

**Test.** `TestOutsideWritesTakeLittleMemory`.

**Cost.** None measured. The tester's script now takes, rebuilds and reads 1.2 million within 1 GiB.

# N1171: an upgraded phone that meets a hub first takes neither PIN

**Found by** an independent tester (a model). It came of R16's fix, and 0.7.0 does not have it.

**How it showed.** PINs were set again after the upgrade. An updated app was first opened with no server, and got the new roster from a hub. It refused both PINs until it met a server. A new carer's PIN is refused too. Staff can go on without a PIN.

**Cause.** A new hash needs a key that only a server deals, but hubs pass the hashes on.

**The attempt.** A phone that had the key sent it after any roster records, to a peer that may read and that had met no server since 0.7.0. That took about 20 lines, and the tester's script then passed.
It was left out as too risky to release without more testing. No key passes between phones today. A hub would go by its own, perhaps stale, idea of the peer's role, and the peer cannot check the key that it is given.
The key is also in the fingerprint by which a server knows a phone of 0.7.0, which decides when its disk is locked.

| Other option, not built | Why it lost |
| --- | --- |
| Use 0.7.0's hash until every phone is upgraded | PINs that were set again would stay open to a holder, and nobody would know. |
| A phone with no key takes the old PIN | It would take a PIN that it knows to be replaced, perhaps after a theft, and still no new carer's. |

**Fix.** The phone cannot know whether the PIN is right, so the fault was in saying that it was wrong. A phone with no key now says that it cannot check the PIN until it has reached the server.
A PIN that 0.7.0 set still works there. A wrong one gets the same answer, since the two kinds of hash look alike, and still counts towards the pause after five tries.

**Test.** `TestAnUpgradedPhoneThatHearsOfAPINFromAHubSaysThatItCannotCheckItYet`.

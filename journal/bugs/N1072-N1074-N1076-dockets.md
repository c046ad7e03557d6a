# N1072, N1074 and N1076: what dockets left undone

**Found by** an independent tester (a model), on the real programs. **Fixed.** All came of [N790's fix](N790-imported-for-review-on-one-server.md). The tests are in `core/server/dockets_test.go`.

## N1076: a spare did not copy records for review again

**It showed** when the server and a docket's three keepers were lost. The spare had the records, copied them nowhere and did not warn, and they died with it.

**Cause.** A spare copies held events, and no docket. Nothing told it which of them had no phone of their own.

**Fix.** The roster names the docketed events (key 245). A server that holds one, and finds no docket for it on the phones that are awake, seals a new one. That also replaced the code for a damaged docket.
The status warns if any has stayed on too few phones for 15 s.

**Not chosen.** To send dockets to spares would have left the same hole in a rebuild from a USB copy. To docket every held event would let a stolen phone fill the others.

**Cost.** A range of ids on the roster for each run of a phone's writes, and one for each write through the API. If all three keepers are only asleep, three more phones keep a second docket.

## N1074: a revoked phone kept its dockets

**Cause.** A release was sent only to phones in the open term, and heeded only there. A revoked phone is in none.

**Fix.** It is released from any excluded run whose events are safe, and from a docket that three others have or whose events are rejected (undone by [N1126](N1126-rejected-docket-dies.md)). Until then it keeps it, since a revocation must never destroy records.
The simulator lists what a revoked phone may be sent, and so failed at first. The release joined that list, as it has only marks that the phone itself reported.

## N1072: an import with much for review never succeeded

**It showed** with six bodies of 400 kB and six phones with budgets of 2 MB. Each try exited 1, and said to wake phones. An earlier note here said 60 bodies of 250 kB, but default budgets take those.

**Cause.** Dockets had a quarter of a budget, which neither the message nor the status mentioned, and they were not compressed.

**Fix.** They are compressed, and may take half. Beyond that the import says to decide the events or add room, and the status warns.

**A wrong guess.** Half alone still failed the script, with two events left over. Only then did the missing compression show.

**Not chosen.** With no bound, dockets could take all of a phone's room, and no new write would become safe until someone had decided them.

**Cost.** A phone that is half full of dockets has about a third of its budget for history. Rejected records keep their room, as they did, since they can still be accepted.

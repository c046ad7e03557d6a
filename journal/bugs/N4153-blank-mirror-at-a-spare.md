# N4153. A blank mirror that was given a spare's address never copied

**Found by** an independent tester (a model).

**How it showed.** A new mirror's `--peer` named a server that had since become the spare. After 90 s it had none of 50 records, though its log repeated the leader's address.

**Cause.** A mirror dials only the server that it follows, and moves when another that it watches says that it leads. It watches the addresses on its roster, and a blank one has no roster.

**Fix.** While it is not connected, it also watches the address that a spare has sent it on to. It follows that only once the server there has proved itself and says that it leads.

**Test.** `TestABlankMirrorThatIsGivenASparesAddressFindsTheLeader`.

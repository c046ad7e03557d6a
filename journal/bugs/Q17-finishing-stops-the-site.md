# Q17. Finishing a change whose server was revoked stopped all saving

**Found by** an independent tester (a model).

**It showed** as five minutes in which nothing was saved.

**Cause.** The revocation had ended the kit, and the server took it up without asking its roster.

**Fix.** `Roster.CheckNextKit` is asked first, both by `kit change` and by `serve --kit` on an existing folder.

**Test.** `TestAKitWhoseServerIsRevokedIsNotTakenUp`.

**What failed, or was set aside.** The check was first put in package `folder`, which may not import the roster. The host now passes it in.

**Cost.** Phones must agree to a new code. A blank server has no roster to ask, so it can only warn once it learns.

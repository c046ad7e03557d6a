# N1155: records stayed short of copies after retirements, though phones had room

**Found by** an independent tester (a model), in 2 of 9 runs of one load.

**How it showed.** Three of seven phones retired. For over a minute 191 records were thin, with "the server cannot make more copies".

**Cause.** The server offers a phone no page that it has just told it to drop, since a report on its way may still list that page. It
kept that rule until the phone's next sync, up to five minutes later. At a small site no other phone was left.

**Fix.** The rule ends when the phone reports that its sync has ended. The plan came before that, so it has been carried out.

**Test.** `TestAPhoneThatWasJustReleasedFromAPageTakesItBackFromThoseWhoRetire`.

**What failed.** 215 first tries did not repeat it: their pages were too small to be cut into shares, so nobody was released. With
larger bodies 21 of 100 drawn orders of syncs did.

**Rejected.** Having a released phone sync again at once. At a busy site most syncs release something, so they would hardly stop.

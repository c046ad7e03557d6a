# T6: a dose that was given in a dead spot stays due

Fixed. An independent tester (a model) found it.

**How it showed.** A phone in use lost its signal, and recorded a dose. A minute later a colleague's chart said Due, and that nothing was missing.

**Cause.** A server could not tell that phone from one in a pocket, and doubted neither.

**Fix.** A phone says when it is put away. One that falls silent otherwise puts its ward's doses in doubt after 15 s. See [silent phones](../silent-phones.md).

**Test.** `TestAPhoneThatVanishesInUsePutsItsWardsDosesInDoubt` fails on 0.7.0. `TestAPhoneThatIsPutAwayOrClosedCastsNoDoubt` and `TestDoubtIsRareOnAnOrdinaryDay` hold the other side.

**Cost.** A battery that dies in use has staff asked once about each of the ward's orders. Stopping a phone waits up to a second for the server.

The project's own records had this as R2.

# N943: after a power cut, an app lacks a saved order and calls its author heard

**Found by** an independent tester (a model), once, with 60 phones and two leaders. **Fixed.**

**How it showed.** The cut put the app's charts back by a minute, to before three changes of server. That is allowed. But with no server it then named nobody who could account for an order that it had shown.

**Cause.** An author names only its last saved position, and the app checks that it has reached that. For a position in a term after its list's, it checked that term alone. The order was in a term between.

**Fix.** Only a list says where terms end, so no later term counts as reached.

**Test.** `TestHoldingANewTermSaysNothingOfTheEndOfTheLast`, which fails without it. The cause was read from the tester's record, which does not have the phones' positions. The run was not repeated.

**Cost.** If a server dies before it has given an app one list, and colleagues saved records meanwhile, that app says that it lacks saved records.

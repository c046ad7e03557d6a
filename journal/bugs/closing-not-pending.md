# A closing that no phone held was not pending

**Found by** an independent tester (a model).

**It showed** as a 204 from `POST /closing` with every phone away. A replacement would not have known of the close.

**Cause.** Once a mission was closed, nothing was listed as pending, since no phone would be left to hold it.

**Fix.** The closing itself is pending until enough of the phones that are left hold it, or none is left. The request answers 202 like any other act.

**A trap.** A retiring phone is kept while anything is pending. Phones that come one by one would then never erase themselves, so that rule does not apply after the close.

**Test.** `TestAClosingThatNoPhoneHoldsIsPending`.

**Cost.** The request can take 3 s longer, and a program that calls it must take 202.

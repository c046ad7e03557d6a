# N39. No alert where the allergy and the order both came from outside

**Found by** an independent tester (a model).

**It showed** as amoxicillin from a pharmacy's system falling due, beside a penicillin allergy from a list.

**Cause.** All outside writes pass for one author's, who has seen their own. So the order was taken to have been warned of.

**Fix.** Two outside records are always weighed against each other.

**Test.** `TestAnOutsideOrderIsWeighedAgainstAnOutsideAllergy`.

**Cost.** A system that orders a drug knowingly raises the alert too.

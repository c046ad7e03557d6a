# N3003: a phone that had changed ward was never missed in an outage

**Found by** an independent tester (a model).

**How it showed.** After an outage and a change of ward, a colleague's app did not name the phone when it gave a dose out of reach.

**Cause.** The app went by the ward in an old row, and so never asked its hub for the new row.

**Fix.** A phone counts for the roster's ward and for its row's.

**Test.** `TestAPhoneThatHasChangedWardIsMissedInTheNextOutage`.

**Cost.** A phone that is moved while it is silent puts both wards in doubt.

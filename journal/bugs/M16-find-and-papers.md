# M16. Find, a referred chart and the handover mislead

**Found by** an independent tester (a model). There were four faults.

| How it showed | Fix |
| --- | --- |
| Find did not mark the dead or discharged. | It gives the outcome. A phone that has only the patient's card says "No longer in care", since a card has no outcome, and its stored form was left alone. |
| Register dropped the wristband that was typed in Find. | It is passed on, if it has a digit. |
| A chart said that nothing was missing, and that its referral might be incomplete. | The first sentence now speaks only of this site. |
| The handover's second page had no ward or date. | They are in the table's head, which browsers repeat. |


**Test.** `charts.test.js`.

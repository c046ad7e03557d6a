# X16. A split parts an order from its dose

**Found by** an independent tester (a model). A one-off gentamicin was split off without its dose, and was plainly due on the new chart.

**Cause.** Each patient's drugs were folded from their own records alone. The same happened after an undone merge. A dose that was moved alone still named its old order, so its true patient's own order stayed due too.

| Option | Verdict |
| --- | --- |
| Doses follow their order, as stops do | No. An order on the wrong chart can lead to a dose for the wrong patient, which must stay on their chart. |
| The form warns | Not enough. The dose may be on a phone that is out of reach, and the API has no form. |
| Doubt the order, and ask | Taken. |

**Fix.** `drugs/parted.go`. The order says "Ask if given", with an alert, until the dose follows, a later one is given or the alert is acknowledged. The parted dose takes its drug from its old order, and is filed as one that names none.

**Tests.** `clinic/parted_test.go`.

**Cost.** One more press when only the dose was on the wrong chart. `unknown_why` and alerts have the new value `parted`.

**Missed at first.** A tourniquet that was parted from its Done was open again, with no word of why. It now has the same kind of alert (`tasks/parted.go`). Having Done follow its task was rejected: a nurse who finds no tourniquet on the wrong patient may press Done, and the split would then close a real one.

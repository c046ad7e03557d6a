# N4640. An infusion in ml/h hid that other doses passed the maximum

**Found by** an independent tester (a model), in the fix of [N4209](N4209-infusion-is-not-added-up.md), which caused it. No release has it.

**How it showed.** An order for paracetamol at 400 ml/h had been left open. The form for a fifth gram of tablets in a day did not stop.

**Cause.** If anything could not be added up, the form threw away the sum of the rest, and asked a question that is asked only once for an order.

**Fix.** What can be added up is a least amount, and is a danger if it passes the maximum. Only otherwise does the form ask. That also holds beside a dose in another unit.

**Tests.** `TestAnInfusionInMillilitresDoesNotHideThatOtherDosesPassTheMaximum`.

**Cost.** None is known.

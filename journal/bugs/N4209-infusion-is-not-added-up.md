# N4209: an infusion was not added to other doses

**Found by** an independent tester (a model), in the fix of [N4200](N4200-overdose-that-passed-no-form.md). 0.8.0 has it too.

**How it showed.** Morphine ran at nearly its daily maximum, and boluses or further syringes took the day past that. No form stopped, and no hazard was raised.

**Cause.** An infusion was judged by its rate and one bag, and other doses by their own sum.

**Fix.** Each record of an infusion begins a flow, which lasts until the next, the order's end or an empty bag. Forms and the chart add flows and doses in one place, and take the busiest day.
A running infusion is taken to run on, since no record may come when it passes the maximum. Its hazard ends if it is stopped in time.

**Keeping it off an ordinary day.** A new bag and a change of rate are the same kind of record, so plain rate times time is too high: paracetamol at 4 g/h would be 96 g a day. A bag therefore limits its flows. A change of rate, or a restart after a pause, is of the same bag unless that is empty. A record that changes nothing is of a new one only if half of the last is gone, so a start that is recorded twice counts once. A phone's summary of another ward's chart may lack a pause, and adds up no infusion.

**Tests.** `TestAnInfusionAndOtherDosesAreAddedUp`, and `flows_test.go`.

**Cost.** An infusion with no bag that ran out, and that nobody paused or stopped, counts as running, as the chart shows it. An order's own daily maximum counts an infusion of its drug, as it does any other order's doses.
A rate in ml/h still cannot be added to a maximum in mg, since no record has a bag's strength. Its form notes that, and the form for another dose now asks for as long as it runs.

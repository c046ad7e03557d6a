# M8. To do buries an antibiotic, and theatre's queue keeps its patient

**Found by** an independent tester (a model). A septic patient's late dose was row 18 of 35, with no flag. A first operation was a "Return to theatre", and its patient stayed in the queue.

**Cause.** The list went by time alone, and routine observations are the most overdue. One wording served a request and a return.

**Fix.** Of what is due, flagged patients come first, with their flags, and routine observations last. The task is "Needs theatre".

That an operation does not end the task is no fault: the rules say so, since it may have been on another wound. But nothing asked. The Surgery form now has a tick that records Done. It is ticked if the patient is waiting now, and warns if the operation is older than the request.

**Test.** `charts.test.js`.

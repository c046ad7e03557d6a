# N1282: a return that staff confirm is put after its own discharge

**Found by** the charts' judge, at seed 7333534, in 35,000 fresh stories. It is in 0.8.0 too. **Fixed.**

In an outage with slow clocks, a patient left, came back to a ward that had not heard of that, and went home. Staff said that the arrival was a return.
An unchecked clock had it moved past the last discharge that it might follow, so the chart kept the patient in care with no mark.

A return that already follows a discharge now stays there, whether or not its author had seen that one: staff may have meant no more. A later discharge whose author had not seen the return still does not end it.

A filing does not say which discharge staff were shown. Storing that would end this kind of guess, and was not done.

**Test:** `a-filed-return-may-only-follow-the-first-discharge.json` among the judge's stories.

# N765. A late New arrival drops the return's bed

**Found by** the judge of clinical truth. It is open. In seed 32005030, a patient was discharged on a phone whose clock was set back, in an outage. They came back to a bed in another ward, whose phone had not heard of that. Eight hours later a form's "New arrival" left them in that ward with no bed, and no alert.

**Cause.** Not found, and no fix has been tried. The story fails in the same way on 0.7.0, and without capitals.

**Test.** `TestANewArrivalKeepsTheBedThatItsReturnWasGiven` is expected to fail.

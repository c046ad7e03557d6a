# D7. A double tap on Record passed any warning

**Found by** an independent tester (a model).

**It showed** as amoxicillin recorded for a patient with a penicillin allergy, with no warning seen.

**Cause.** Each press began a check of its own. The first noted its warnings as shown, and the second, already under way, found them noted.
Touches were ignored only from the moment that the warning was drawn, and keys never were.

**Fix.** A form makes one attempt at a time. A press counts only if it was made, by its own time, 400 ms after the warning appeared, and a key that is held down is one press.
An error that takes the warnings off the screen also makes them unshown.

**Test.** The first three steps of `web/test/presses.test.js`.

**Cost.** A form cannot be typed in while it is being checked.

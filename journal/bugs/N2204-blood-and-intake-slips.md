# N2204. Three faults in blood and at the gate

**Found by** a model, in 0.8.0.

| It showed | Fix | Test |
| --- | --- | --- |
| A unit was not found by its last digits. | A search takes four or more. Forms still need the whole number. | `TestAUnitIsFoundByItsLastDigits` |
| Returning a unit that had never left stock dropped its place. | It keeps its place unless the return names one. | `TestReturningAUnitThatNeverLeftKeepsItsPlace` |
| A scanner's number was added to one that had been made up. | Typing replaces a made-up number. | `casualties.test.js` |

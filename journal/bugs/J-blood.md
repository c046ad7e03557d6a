# J2, J3, J11, J12 and J16: blood

**Found by** independent testers (models), in 0.6.0. **Fixed.** [Hazards of blood](../blood-hazards.md) has the options that were weighed.

| Id | What happened | Now | Test, beside `web/test/blood.test.js` |
| --- | --- | --- | --- |
| J2 | Plasma that was received under the number of its red cells had those checked as plasma. | A product code makes two units. With none, the unit is checked as both, with the sooner expiry. My first fix kept both products and forgot the expiry. | `TestPlasmaUnderTheSameNumberNeverHidesRedCells`, `TestPlasmaUnderTheSameNumberNeverPutsOffTheExpiryOfRedCells` |
| J3 | An unfit unit was given, and the patient had no alert. | The hazard `unfit` | `TestAnUnfitUnitMarksItsPatientThoughStaffWereWarned` |
| J11 | One acknowledgement hid a unit that was in two patients. | Each patient needs a decision. | `TestAUnitInTwoPatientsIsDecidedForEach` |
| J12 | Receive dropped one of two expiries, and some forms did not warn. | It asks for one expiry, and each form warns. | `TestEachFormWarnsOfWhatIsWrongWithItsUnit` |
| J16 | A unit's trail left out its fridges and its expiry. | Its lines have them. | The same |

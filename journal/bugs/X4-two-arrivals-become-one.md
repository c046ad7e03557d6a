# X4. Two arrivals become one person

**Found by** an independent tester (a model). A named man and an unnamed girl of 5 became one patient, with his blood group.

**Cause.** Registrations with no field in common did not differ, and so agreed.

**Fix.** A second arrival in one stay that cannot be compared with the first is a rival. A change of details is not.

**Test.** `TestTwoArrivalsWithNothingInCommonMayBeTwoPeople`.

**Cost.** Registering a casualty again with only a name asks whether it is one person.

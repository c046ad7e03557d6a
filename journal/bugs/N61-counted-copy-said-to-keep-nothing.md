# N61. `retire` said that a copy of a phone keeps nothing, and to write it off

**Found by** an independent tester (a model).

**It showed** at a site of three, where that device had the third copy of every saved write.

**Cause.** Since A13 a copy can count for its enrolment. `retire` still counted only originals.

**Fix.** It counts enrolments, and refuses first for that reason. Where enough would be left, it says to keep the copy until nothing is unsafe.

**Test.** `TestACopyThatIsOneOfTheLastThreeIsNotSaidToKeepNothing`.

**Cost.** None.

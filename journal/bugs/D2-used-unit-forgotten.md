# D2: a day after a unit was used, the app no longer knew it

- **Found by:** an independent tester (a model).
- **How it showed:** 26 hours after a transfusion or a discard, Find a unit had nothing, and giving or receiving that bag again did not warn that it was used.
- **Cause:** A unit's chart was dropped after a day, as a patient's is. The checks then read an empty chart as a new bag, and never asked the server.
  They also took no note of a unit that the phone knew it was behind on.
- **Fix:** A used unit's chart stays for the mission, without anyone's words (`clinic.Bare`). The cache records whether it has met every unit. If not, or if it is behind,
  a check asks the server, and says that it cannot tell if no answer comes. A second receipt says what became of the unit.
- **Tests:** `TestAUsedUnitIsKnownForTheWholeMissionWithNoServer`, `TestAPhoneThatNeverMetAUnitAsksTheServerOrSaysThatItCannotTell`,
  `TestAFormSaysThatThePhoneIsBehindOnWhatItIsCheckedAgainst`.
- **What failed first:** The test of a phone that had never met the unit passed without the server's part. A site's only phone is sent the old pages to keep.
- **Cost:** A lost phone tells which wristband each unit went to. With no server, a phone that has missed any of the history warns at each new bag. A check may wait 3 s.

# D6: an open form never heard of an allergy that came in a backlog

- **Found by:** an independent tester (a model).
- **How it showed:** Penicillin was recorded with no warning, 25 s after the allergy was safe and on the phone.
- **Cause:** So as not to delay the write, the app read no run of over 256 entries under a form, and fetched nothing. The check read the cache, and did not say that it was behind.
- **Fix:** Under a form the app reads every run that the list does not account for, and asks for the open chart if it is behind. A check of a dose, an order or a unit
  does the same first (`app/check.go`), and after 3 s warns of what it has not read, or that the chart is partial.
- **Tests:** `TestAFormHearsOfAnAllergyThatCameInABacklog`, `TestAFormIsCheckedAgainstAllThatThePhoneHasReceived`, `TestAFormSaysThatThePhoneIsBehindOnWhatItIsCheckedAgainst`.
- **A test that changed:** `TestADoseThatWasNeverShownIsNotClaimedAsSeen` relied on a long run staying unread. It now presses Record before the form can tell of it, and wants the same alert.
- **Cost:** Record can wait for a page to be decoded, and up to 3 s for a backlog or the server.

# N1037: offer hides its end

- **Found by:** an independent tester (a model).
- **How it showed:** An order that was to stop in two days was offered with no end, though continuing it kept the end.
- **Cause:** The offer used the words of a drug list, which shows dates apart.
- **Fix:** It gives its start and its end.
- **Test:** `TestAnOfferSaysWhenItsOrderEnds`.

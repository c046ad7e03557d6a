# N4204: a referral passed on a guessed age as sure

**Found by** a review, and confirmed by test.

**How it showed.** A chart had "37" and a birth in 2019, with an alert. Its referral gave the receiver an adult, with no alert, so a child would be scored and dosed as one.

**Cause.** A file carries the details that the chart shows, and not the dispute behind them.

**Fix.** The cover lists the ages and births in dispute. The receiver raises `age` until its staff record one, or a later file has no dispute, and passes it on meanwhile.

**Test.** `TestAnAgeInDisputeTravels`.

**Cost.** A site on 0.8.0 ignores the list.

# N163. A phone that was open only briefly never got a share again

**Found by** an independent tester (a model). **Fixed.**

**It showed** after a rebuild had sealed a page again. Five of eight phones stayed at 2 shares while the others went to 18, and `phones_needed` rose to 6.

**Cause.** Which shares are of another seal is only in a phone's memory. So the first sync of each start only had it sort them, and the second was five minutes away.

**Fix.** A phone that has just found such shares syncs again at once.

**Test.** `TestAPhoneWithSharesOfAnotherSealIsSentMoreInItsFirstVisit`.

**Cost.** One more sync at each start of such a phone, until those shares have gone.

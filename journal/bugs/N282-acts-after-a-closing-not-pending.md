# N282. An act after a closing was called done though no phone held it

**Found by** a review, which asked why the simulator demanded less of acts after a closing. **Fixed.**

**It showed** as a token's revocation that was not pending, with every phone away. A replacement would have honoured the token.

**Cause.** A closed site listed only the closing as pending.

**Fix.** Each act after the last closing is pending until enough of the phones that are left hold it. With none left it stays pending, as at a new site with no phone.

**Test.** `TestAnActAfterTheClosingIsPendingUntilPhonesHoldIt`. The simulator now demands every act after a closing as it does before one, but for two that the site does not wait for: the end of a phone's own retirement, and a closing once no phone is left but those that are written off (seed 81011502).

**Cost.** Such an act answers 202, and a site whose phones have all erased themselves lists it as pending for good.

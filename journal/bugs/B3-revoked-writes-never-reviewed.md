# B3. What a revoked phone wrote while it stayed connected never came to review

**Found by** an independent tester (a model).

**It showed** as five doses that stayed on a revoked phone, which was online, with `for_review` at 0.

**Cause.** A revoked phone is in no term, so it sends no write unasked. The server asked only when the phone reported, which it does on connecting.

**Fix.** The server asks a revoked phone for its outbox at each of its pings. That is on the server's side, so it holds for a phone that has not been updated, as a revoked one may never be.

**Test.** `TestWhatARevokedPhoneWritesWhileItStaysConnectedComesToReview`.

**Cost.** One small request every few seconds for each revoked phone that is connected.

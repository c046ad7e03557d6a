# B9. A console's sign-in never ended on the server

**Found by** an independent tester (a model).

**It showed** as an export with a cookie that was 60 days old.

**Cause.** The week was only the cookie's `Max-Age`. The token's file had no time.

**Fix.** The file has the time at which it was made, and a sign-in ends a week after. One from an earlier release goes by its file's time. One that is dated over an hour ahead ends too, since its age cannot be told.

**Test.** `TestASignInEndsAfterItsWeek`.

**Cost.** Setting the server's clock back by over an hour signs browsers out.

**Left.** A browser that signs in with a token keeps that token in its cookie, and it works until it is revoked.

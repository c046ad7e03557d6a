# N7. No phone with a share of a revoked server's photo could retire

**Found by** two independent testers (models).

**It showed** as a phone that stayed `retiring`, and did not erase itself at the close, though the photo was accepted and safe.

**Cause.** A leaver is released when every position that it holds is safe, and a void position never is.

**Fix.** That of B14. A void position whose event is safe elsewhere goes on the roster as salvaged, and keeps no phone.

**Test.** `TestAcceptedPagesThatWereOnlyInSharesAreNoExceptionAndKeepNoPhone`.

**Cost.** None beyond B14's.

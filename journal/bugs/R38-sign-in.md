# R38-sign-in: a sign-in by token never ended

**Found by** a review of the project's records.

**Cause.** The cookie was the token itself. Only the browser ended it after a week, and signing out ended nothing.

**Fix.** The browser gets a secret of its own, which stands for that token. It ends after a week, on signing out, or with the token.

**Tests.** `TestASignInByTokenEndsWithItsWeekOrItsToken`. `TestSigningInAndOut` expected the cookie to outlive a sign-out, and now expects it not to.

**Cost.** Like a sign-in with the kit, it stays with its server, so the operator signs in again on a replacement. On a full disk the cookie is still the token, or nobody could sign in.

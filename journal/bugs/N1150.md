# N1150: a restricted note closed itself when it was opened straight after signing in

**Found by** a browser test that failed by chance, twice in about a dozen full runs.

**How it showed.** A carer signed in and pressed Open. The note never appeared, and the test waited 90 s for it.

**Cause.** The sign-in dialog closed as soon as the engine took the PIN. The page then asked the engine who its user was, and
closed any restricted note when the answer named somebody new. On a busy phone the new carer's own note was open by then. A record
made in that moment would also have been drawn up with the last carer's name.

**Fix.** The dialog stays until the page has its new user (`signIn` in web/app/sign-in.js).

**Test.** "a note that is opened straight after signing in stays open, though the engine is slow", in web/test/roles.test.js. Without
the fix it fails just as the chance failure did.

**Wrong guess.** The first test only read the carer's button as the dialog closed. It passed once without the fix, because the app's
regular question to the engine usually wins the race. So the test now delays both questions.

**Cost.** The dialog stays for one more call of the engine.

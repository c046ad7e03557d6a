# M10. Waits about the kit were not explained

**Found by** a review.

**It showed** as a replacement of a replaced kit that waited with no word in the console, and a roll call that was called a rebuild.

**Cause.** The guess at a wrong kit went only to the log, and did not mention a replaced one.

**Fix.** It is among the status's warnings. The last step's wait names the roll call, and says what ends it.

**Test.** A step of `TestAChangedKitRebuildsTheSiteAndTheOldOneMakesNoServer`.

**The new kit's page.** The console's only box for it also ended the old kit. **Only test this copy** now compares what is typed with the kit that was just made, and `web/test/kit.test.js` does so.
Taking any kit that follows the server's was set aside: the page of an abandoned change would pass.

**Cost.** None.

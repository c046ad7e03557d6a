# N812: changing a silent phone's ward or role ended the doubt about its doses

**Found by** an independent tester (a model). It is another route to T6.

**Cause.** The list of silences took the phone's ward and role from the roster as it is now. A silent phone goes on by the last that it heard.

**Fix.** The roll call notes both at each contact.

**Test.** `TestAChangeThatAVanishedPhoneHasNotHeardOfEndsNoDoubt`.

# N21. `retire` waited for absent phones, though those present had room

**Found by** an independent tester (a model).

**Cause.** That of A10. Without the leaver, the shares were sound and not thick, and only the absent phones could have changed that.

**Fix.** That of A10: the phones that are present take plain copies.

**Test.** `TestARetirementDoesNotWaitForPhonesThatAreAway`, which fails with that fix taken out. With 4 to 6 of 8 phones present the retirement took two sync periods, and with 4 of 40 it took 12 s.

**Cost.** None beyond A10's.

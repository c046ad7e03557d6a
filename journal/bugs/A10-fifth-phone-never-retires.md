# A10. At a site of five, `retire` never finished

**Found by** an independent tester (a model).

**It showed** as a phone that was still retiring after 60 syncs.

**Cause.** The other four held exactly twice the symbols that decode. That is sound, so repair stopped, and not thick, which the release demands.

**Fix.** What a leaver holds gets three plain copies unless it is thick: at once if too few phones take shares, and otherwise after two sync periods, in which longer shares usually do it. The release is as strict as it was.

Also: copies on a phone that had been silent for over a day counted towards "safe" and towards a retirement. They no longer do.

**Test.** `TestTheFifthPhoneCanRetire`, `TestAPhoneRetiresThoughOthersTakeNoShares`, `TestAWriteIsNotSafeOnAPhoneThatHasLongBeenSilent`, `TestARetirementDoesNotRestOnAPhoneThatHasLongBeenSilent`.

**Cost.** The four that stay keep plain copies beside their shares. With no room for those the retirement still waits, and `status` now warns.

# K2. The search for a spoiled share's right symbols was incomplete

**Ending:** fixed where the wrong symbols are fewer than a symbol has bytes. For the rest the attempt failed, and a test is expected to fail.

**Found by** the project's own records.

**Cause.** The search guessed, at most 64 times. It took equal starts of the doubted shares, or the start of one beside the others whole.

**Fix.** `share/locate.go` does not guess. It eliminates over whole symbols, coefficients and bytes together. Right symbols then show up in linear relations, and wrong ones do not. That finds unequal starts of any number of shares, and the symbols on both sides of a wrong one. A usual page's symbols have about 1,600 bytes, and at most 1,024 doubted ones are looked at.

**Test.** `TestUnequalStartsOfSeveralSharesAreFound`, `TestOneWrongByteCostsAShareOneSymbol`.

**What failed.** With more wrong symbols than a symbol has bytes, the errors are themselves related, and every symbol looks right. So a block of 5 KB with 127 wrong symbols and 260 right ones stays missing, and is listed as missing: `TestUnequalStartsAreFoundInASmallBlock`. To find those is to decode a random linear code, for which no quick way is known. A tag for each symbol would do it, but not for the shares that phones have now. It takes several phones whose shares are wrong in many places, with the sound ones away. Since K6 such shares are replaced soon after their phone starts.

**Cost.** One more elimination for each try that the guesses fail, off the server's thread.

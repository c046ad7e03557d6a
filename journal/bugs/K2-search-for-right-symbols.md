# K2. The search for a spoiled share's right symbols was incomplete

**Ending:** fixed. Shares that 0.6.0 or earlier made still rely on the search, which is a stated limit of promise 1.

**Found by** the project's own records.

**Cause.** The search guessed, at most 64 times. It took equal starts of the doubted shares, or the start of one beside the others whole.

**Fix.** `share/locate.go` does not guess. It eliminates over whole symbols, coefficients and bytes together. Right symbols then show up in linear relations, and wrong ones do not. That finds unequal starts of any number of shares, and the symbols on both sides of a wrong one. A usual page's symbols have about 1,600 bytes, and at most 1,024 doubted ones are looked at.

With more wrong symbols than a symbol has bytes, the errors are themselves related, and every symbol looks right. So in a small block `share/cuts.go` cuts the shares short, at lengths so close together that one choice must leave few enough wrong ones. That covers two shares of any block, three of 5 KB, and four of 20 KB.

**Test.** `TestUnequalStartsOfSeveralSharesAreFound`, `TestUnequalStartsAreFoundInASmallBlock`, `TestOneWrongByteCostsAShareOneSymbol`.

**A second attempt.** The choices grow as a power of the number of shares, and at most 400 are tried. But each byte of a symbol is coded apart from the others. `share/columns.go` solves from random starts of the shares until one column agrees with the other symbols. That column shows wrong symbols in every share, which is cut there, and so on. With seven shares of a block of 5 KB, and one wrong bit in each wrong symbol, it decoded 37 of 40 draws: `TestUnequalStartsOfManySharesAreFoundInASmallBlock`.

**What failed.** Where the wrong symbols are noise, no column is right until all are. Nothing then tells a choice that is nearly right from any other, and seven shares would take millions. The block stays missing, and is listed as missing. It takes several phones whose shares read well and are wrong, with the sound ones away. Since K6 such shares are replaced soon after their phone starts.

**The third attempt: a checksum for each symbol.** Two bytes each go in the share's proof. A rebuild asks for proofs only after a block has failed to decode, so an ordinary one moves no more bytes.
They take a phone's room: 0.1% of a usual page's share, and a tenth of that of a 5 KB block.

| Option | Why not |
| --- | --- |
| Signed tags | A forger can match two bytes in moments, and sixteen would nearly double a small share. A forger can also just withhold its symbols, so only damage is worth finding. |
| One byte | Of 640 wrong symbols two or three would pass, which a tiny block cannot sift out. |
| Phones add checksums to their old shares | That takes room which no server has planned for, on phones that may be full. |

The search stays for old shares. `TestAnyEnoughUndamagedSymbolsDecode`, `TestUnequalStartsOfManySharesAreFoundBeforeNoiseInASmallBlock`.

**The search's cost.** One more elimination for each try that the guesses fail, and in a small block up to 400 more, and 200 for the columns, which is about two seconds. All is off the server's thread.

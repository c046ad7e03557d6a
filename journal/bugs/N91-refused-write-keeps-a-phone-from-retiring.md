# N91. A command-line phone with a refused write could never retire

**Found by** a review.

**Cause.** A phone erases itself only once each refused write has been dismissed, and only the app could do that.

**Fix.** `phone run` logs such writes at each start, and `--dismiss ID` dismisses one. Printing the refusal is not taken for a dismissal: nobody may have read it, and the write is nowhere else.

**Test.** `TestAPhoneWithARefusedWriteRetiresOnceThatIsDismissed`.

**Cost.** One more flag.

# N3009: an order that was dated ahead was never in doubt

**Found by** an independent tester (a model).

**How it showed.** Another system's clock was 3 minutes fast. Its order was due at once, and stayed so after a silent phone gave it.

**Cause.** The order's stated time was compared with the silence.

**Fix.** An order or a dose counts from when it was written, if that is earlier.

**Test.** `TestAnOrderThatIsDatedAheadIsInDoubtFromWhenItWasWritten`.

**Cost.** None.

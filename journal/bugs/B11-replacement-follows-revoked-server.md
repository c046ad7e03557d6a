# B11. A blank replacement stayed a revoked server's spare

**Found by** an independent tester (a model).

**It showed** with a revoked server still switched on, and phones that were all enrolled after its revocation. Nothing was stamped in 60 s.

**Cause.** A spare judged callers by the roster that it had copied, and never took a caller's. It did not know these phones, so it did not count them as stranded.

**Fix.** Before it sends a phone on, a spare asks for whatever that phone's roster has more. The pieces are signed, so any caller may bring them. If they revoke its leader, it takes over at once. Waiting for silence would not do: the revoked server's answers to the spare's redials count as a pulse.

A standby counted every caller as a stranded phone. It now checks them the same way, against a roster that it keeps in memory.

**Test.** `TestAReplacementLeavesARevokedServerForPhonesThatItNeverKnew`. The standby's check of strangers has no test of its own.

**Cost.** The first phone that a standby sends on uploads the roster.

# A refused write kept a phone from retiring for good

**Found by** an independent tester (a model), from the code. It showed in a test with a real server and an injected refusal.

**Cause.** The manual said that acknowledging the write in the inbox lets the phone retire. The app only hid the notice, and the engine went on counting the write as unsafe.

**Fix.** The engine stores the dismissal, and erases the write with the rest when it retires. The notice says so.

**Test.** `TestADismissedWriteDoesNotKeepAPhoneFromRetiring`.

**Cost.** A refusal that was acknowledged in an earlier release is shown once more. A command-line phone has no inbox, and still waits.

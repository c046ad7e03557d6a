# N596. After a hub's clock was set forward, phones counted as heard a moment too late

**Found by** the soak, at seed 3411912.

**It showed** as a live view that claimed all that a colleague had written by some moment, and lacked a write made just before it. The error was at most one message's delay.

**Cause.** A hub dates its word by the receiver's clock, which it works out from its own and an offset. Its own follows a forward step of the wall clock, since that is how a suspension looks.
The offset stayed as it was, so the word was dated an hour ahead. The receiver cut that back to when it arrived, which is later than when it was sent.

**Fix.** Such a step is taken off every peer's offset. After a real suspension, word is then dated too early until that peer's next message, which is the safe side.

**Tests.** `TestSettingTheWallClockForwardDoesNotAdvanceAPeersClock`, and the story `live-heard-after-a-hub-clock-is-set-forward`.

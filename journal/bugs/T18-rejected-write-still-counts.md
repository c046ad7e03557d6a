# A rejected discharge still counted on its own phone

**Found by.** An independent tester (a model).

**How it showed.** The phone's board lacked a patient in care, and its list lacked a due dose, for good.

**Cause.** Every write of the outbox was filed on its charts, and nothing took one off.

**Fix.** `followOutbox` withdraws a write whose verdict is final, and files it again if it is accepted after all.

**Test.** `TestARejectedWriteCountsOnlyIfItIsAcceptedAfterAll`.

**Cost.** Such a write is seen only in the Inbox. A held write still counts on its own phone, as any unsaved write does.

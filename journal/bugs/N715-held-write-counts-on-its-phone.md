# N715: a discharge that is held for review counts on its own phone

**Found by** a review. **It is no fault, and is left as it is.**

A held write is an unsaved write, and every unsaved write counts on its author's phone, with its state beside it. A rejected one does not (T18).

Taking held writes off the author's charts is one line in `followOutbox`. That was written, and taken back: it also takes away the allergies and doses that the nurse knows to be true,
and a revoked phone is sent no list that would tell it to doubt those charts. Colleagues' charts say that records await review (N810).

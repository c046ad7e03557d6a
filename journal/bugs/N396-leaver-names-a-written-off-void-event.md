# N396. A phone could not retire while it named a void event whose body was written off

**Found by** the simulator, seed 86010662. **Fixed.**

**It showed** as a retirement that never ended. Nothing was lost. A revoked server had stamped a write unseen, and its successor stamped it again. The body was then lost with its author and that server, and written off. The leaver had only the index of the first stamp.

**Cause.** An excluded run was released once each of its events was safe in the history, which a written-off one never is. An ordinary index of a written-off entry already kept no phone from retiring.

**Fix.** A retiring phone's run may name an event whose body nobody has shown, if one of that event's stamps is written off and no act is pending. Every later server then knows of the loss. The server stores the run first, as at [a closing](N132-too-few-void-shares-at-the-close.md). Phones that stay keep theirs, and a body is never released in this way.

**A wrong guess.** The seed began to fail near the fixes of N241 and N243. Neither changed the rule for releases.

**Tests.** `TestALeaversIndexOfVoidEntriesGoesOnceTheirLossIsWrittenOffForGood`, and the story `leaver-names-a-written-off-void-event`.

**Cost.** Which event the void position had may then be known to that server alone.

**See also** [N420](N420-leaver-with-a-void-index.md), where there is nothing to write off.

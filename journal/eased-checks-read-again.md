# Four eased checks, read again

A reader (a model) who wrote none of these changes read each.

| Id | Change | Verdict |
| --- | --- | --- |
| C3 | 4678cc3d, bbabbbec: the drill waits for the directory, and longer for a first sync | Kept. Both are in preparing a grown site, before any fault. The old one began with months of history and no directory, which a server that had run for those months would have sent. The timeout guards against a hang, and judges nothing. The window is real after an upgrade or a rebuild, and stays under R14. |
| C4 | 6fe3909c: budgets rise before the heavy backlog | Put back. The budgets stay, and each large body must become safe, or `status` must say that there is no room. Only then do they rise, and it must become safe. The act had also waited only for the small write behind the six. |
| C7 | aed1ef28: timers are held while a hop's writes are copied | Kept. A hop gives a holder hours of signatures at once, and the old drill charged that to a timeout of 2 s. But the storm that followed was R8, and was real. `channel-jams` now provokes it. |
| C7 | 8ade7dbb: no skip during a proof | Kept. It makes more of the run real. The old one added time that never passed to reads. |
| C7 | 4bf5e295: fades are drawn half as often | Put back. Fades and freezes are each drawn for one site in eight. |
| C9 | 1fa978e0: the two nurses work out of reach | Kept. Every change to the existing judges is stricter: copied writes are owed, and trials are held to content and order. The act demands exactly the alerts of two writes that could not know of each other. No act sees a dispute through a hub. The commit's new files were read only in part. |

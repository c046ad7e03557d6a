# N2200. On a new subnet the console gave the wrong remedy

**Found by** a model, in 0.8.0.

**It showed** as "Open the app on 1 more phone" while six were open. A server that had lost its address gave no warning.

**Cause, fix and tests** are in [a new router](../a-new-router.md).

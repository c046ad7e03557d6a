# D3: a group as labels print it passed for compatible

- **Found by:** an independent tester (a model).
- **How it showed:** `A RhD positive` red cells into an `O+` patient raised nothing, and no line said why.
- **Cause:** Only `A+` and `A pos` were read, and `clash` said nothing unless it had read both groups.
- **Fix:** The usual forms are read. Any other is marked on its line, warned of, and raises `mismatch`, unless the unit suits everyone. `O pos or A neg`, which was read as O+, is no longer understood.
- **Test:** `TestGroupsAreReadAsLabelsWriteThem`, `TestAGroupNeverPassesForCompatibleUnread`.
- **Cost:** Old transfusions can gain an alert.

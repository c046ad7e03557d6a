# C3 of 0.8.0: missing photos block the board

**Found by** a study of a long mission. **Fixed.**

**It showed** when twelve photos were lost: the board, the blood list and the report answered 503. Once they were written off, the checkpoint could not be checked.

**Cause.** A missing picture was a missing record, and the fingerprint covered its body.

**Fix.** Pictures are counted apart, and [no fingerprint needs one](../a-picture-follows-its-record.md). A checkpoint that 0.8.0 itself signed still does.

**Tests.** The story `pictures-that-are-lost-block-nothing`, which fails on 0.8.0's code, and `core/server/oldpictures_test.go` for the pictures of earlier releases.

# N1017: a rival kit's USB copy counted as read

**Found by** an independent tester (a model). 0.7.0 has it.

**How it showed.** After two changes of kit that were made apart, `status` said to restart with `--kit` to read a folder on the stick. That read nothing, and the warning not to delete it ended.

**Cause.** A folder's name has only its kit's number, which rivals share. A copy that the kit did not open was taken for another site's, with nothing to read.

**Fix.** A later kit's copy that does not open is a rival's. It is named as unread for as long as the server lacks any of it, and `kit check` says which kit it needs.

**Test.** `TestARivalKitsCopyOnTheStickIsNamedAsUnread`.

**Cost.** `kit check --copy` opens a later kit's copy three times.

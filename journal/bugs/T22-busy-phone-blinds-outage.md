# T22: an open app lacks a busy phone's saved records for a whole outage

Fixed. An independent tester (a model) found it.

**How it showed.** A phone saved 28 records between two syncs of a colleague's, and the server died. The colleague lacked 8 allergies, and doubted every dose.

**Cause.** A phone kept only its last 16 saved writes to pass on.

**Fix.** It keeps all of the last 12 s, up to 1 MiB.

**Test.** `TestABusyPhonePassesOnAllThatItSavedAsTheServerDied`. It fails on 0.7.0.

**Cost.** That memory, and more posts as an outage begins.

The project's own records had this as R11.

# N790: what is imported for review was on no phone

**Found by** a review.

**How it showed.** A file had lines for review. The server that imported them died before they were decided, and its replacement had only their ids.

**Cause.** Review outlives a server because the phone that brought a record keeps it. A file has no phone.

**Fix.** The server seals such events in a docket: a run in a term that no server opens. Three phones keep it as an excluded run, so the code that reports, fetches, releases and rescues those needed little change.
The import waits for the three. The server replaces a keeper that leaves, so a retirement need not wait for the decision.

**Other designs.** To stamp them with a flag would put a thief's records into charts. Unused positions of the server's own term would have made every earlier position seem to exist.
An earlier note here said that such a run needs a new kind of duty. It does not, since no phone prunes an excluded run.

**Tests.** `TestWhatIsImportedForReviewOutlivesTheServer`, which was expected to fail, and `core/server/dockets_test.go`.

**Cost.** One message, `KeepDocket`. Dockets take up to a quarter of a phone's budget. At a closing, their keepers erase themselves only once the events are decided.
What 0.7.0 imported for review goes to phones only if its file is imported again.

# N585: an outside system's split raised no doubt about a record that was still on a phone

Fixed. An older bug's script showed it: its set-up waited for the alert, which never came.

A nurse records vital signs with no server, and closes her app. The server returns, and another system splits that patient in two. Her record then arrives, and could be either patient's.
Since an outage's records are folded in the order of their writing, hers came before the split. An outside system is taken to know of everything before its write, so there was no alert.

A record that is stamped after an outside split is now in doubt, whenever it was written: `TestAnOutsideSplitDoubtsWhatWasStillOnAPhone`.

Three other rules take an outside system to know of the merges that come before its write in the fold (`GoesBy`, `IsAbout` and `unawareOf`). They have not been checked for the same fault.

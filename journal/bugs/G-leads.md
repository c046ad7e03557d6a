# Four doubts about the USB copy

**Found by** an independent tester (a model), from reading.

| Doubt | Tried | Outcome |
| --- | --- | --- |
| Records that are held for review are not on the stick | True: they are in no run, so no sync carried them. With their phone gone, they died with the server. | Fixed. The keeper copies them (`usbcopy/held.go`), `current` waits for that, and a replacement takes them from any copy that it can open. `TestAStickAloneBringsBackWhatWasHeldForReview`. |
| The scrub skips photos and the open page | True: it checked only pages and a phone's duty, and a mirror has no duty. A flipped bit stayed under `current`. | Fixed. A mirror checks every run in turn. `TestDamageToTheOpenPageOnAStickIsFoundAndMended`. |
| A full stick that comes late is not read | Not shown, since G4's fix. On a file system with no byte free, 30 of 30 records came back while the copy was `failing`. | |
| After a revocation, a standby reads only the stale copy | True, and as meant: the newer copy opens only for its writer and the kit, or a stolen standby could read it. | Since G2's fix it says so under `unread`, and how to give it the kit. |

**Cost.** A held event is written to the stick with a sync of its own. The scrub reads through the system's cache, so it finds damage only once that has let the file go.

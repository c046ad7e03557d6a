# N1196: blood that was received raises "never received"

**Found by** an independent tester (a model), on the real programs. A bag was received while an app was shut. With no server, that app raised the hazard for a colleague's transfusion.

**Cause.** N1111's fix trusts the app's last list of units, however old.

**Fix.** An app that knows it has missed saved records does not raise the hazard for a unit that is not on its list. The form already went by that. It is judged when the chart is folded, not when the record is filed, since the app may learn it only later. Undoing N1111 would have hidden true hazards on every app.

**Test.** `TestAnAppThatMissedSavedRecordsDoesNotSayThatBloodWasNeverReceived`. Its first version showed no false hazard, with the receipt's author still on the ward.

**Cost.** Such an app shows no hazard for a bag that truly was never received, until a server is back. Its charts say that they lack records. An app that has met no other phone cannot know that it is behind, and shows the false hazard until it does.

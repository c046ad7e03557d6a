# N1130: a dose that was saved just before its phone and the server went is plainly due

**Found by** a review, in a search for other routes to [N1071](N1071-new-term-hides-a-missed-dose.md).

**How it showed.** Another ward's phone saves a dose and is switched off. The server dies within 10 s, before a nurse's app has synced. That app calls the dose due, and its form gives no warning.

**Cause.** Phones say how far the history had got only up to 12 to 24 s before the end, or every outage would put every open app in doubt. Later records were left to their authors to post.

**Fix.** Phones already named the charts of the API's last records. The keepers of any record from those last seconds now name it too, with its id, so that an app which has it as a post is not in doubt.
Each author's last is named, since a colleague's later dose would otherwise hide it. Having every holder name them would cost about 2 MB of air at 180 phones, by arithmetic.

**Test.** `TestADoseThatWasSavedJustBeforeItsPhoneAndTheServerWentIsNotPlainlyDue`, three of whose four cases failed before.

**Cost.** About 50 bytes, before compression, for each record of care in the server's last 24 s, from three phones to their hubs and on to the apps that show its chart.

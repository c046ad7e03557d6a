# N162. A replaced handset's file undid the new one's triage

**Found by** an independent tester (a model). **Fixed.**

**It showed** when a phone's backup was restored to another handset, and the first then sent a handover file. Its older green replaced the red, with no alert.

**Cause.** Only a connection's boots marked a phone as copied, and a file shows none. So the chart took each of that phone's writes to have seen the earlier ones, as in K19.

**Fix.** The entries show the fork: two boots go on from one point. The server then marks the phone as copied in the roster, so that the app's charts raise the alert too. No line is added, and the roll call is as it was.

**Test.** `TestAFileFromAReplacedHandsetShowsThatItsPhoneWasCopied`.

**Cost.** Roster key 81. Stored charts of a phone that forked earlier, as after damage to its outbox, can gain an alert. The mark waits until history and backlogs have stopped coming.

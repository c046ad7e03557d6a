# R4: in or after an outage, a given dose can be plainly due

**Found by** a review of the project's stated limits. **Fixed as far as there is evidence.** [Calling the roll](../calling-the-roll.md) has the options, and the argument for what is left.

| Case | Cause | Fix | Test in `app/roll_test.go` |
| --- | --- | --- | --- |
| Its phone left reach under 25 s ago | Silence takes time to notice. | The form calls each phone that could have given it, through the server or through hubs. | `TestADoseFormKnowsAtOnceThatAPhoneHasLeftReach` |
| Another ward's unheard phone gave it | Only a phone that had written on the chart counted. | A phone also says which charts of other wards it has opened. | `TestAnotherWardsPhoneThatHadOpenedTheChartMustBeHeard` |
| The API saved it as the server died | It has no author to post it, and hubs spoke only of what was 12 s old. | Each phone that holds it names its chart and position. | `TestADoseThatTheAPISavedAsTheServerDiedIsNotPlainlyDue` |
| It was over 2 hours early | The doubt after an outage had a fixed end. | For a phone that had not gone home, that end follows the clock. Checkpoints carry that through a restart. | `TestAPhoneThatLeftInAnOutageMayHoldADoseThatWasFarTooEarly` |
| It was under no order | Only orders were doubted. | The form warns for 4 hours. | `TestADoseUnderNoOrderIsAskedAboutWhileAPhoneHasJustBeenLost` |

Each test failed before its fix. Two earlier fixes stay: `TestWithNoServerAPhoneThatHasWrittenOnTheChartMustBeHeard` and `TestAnAppThatWasClosedSaysThatItLacksADoseFromTheAPI`.

**Found on the way.** With a server and no fault at all, a form missed a colleague's dose of the last 4 s, since it went by the last sync. It now fetches the chart after the call: `TestADoseFormKnowsOfADoseThatWasRecordedAMomentAgo`.

**What failed.** At first phones named only the last term's records from the API. Story 1551 of the judge replaced the server and then lost the replacement, and the dose was due again.
A flag in every `Echo` put an idle phone 20 bytes over a tested limit, so the call has a message of its own.

**Cost.** Recording a dose waits for about three round trips, or for 3 s if a phone does not answer. Each called phone gets one small message, and sends one.
After an outage, the first dose of each order says Ask if given in a ward whose phone has stayed away. A server of 0.7.0 cannot read the contacts of a checkpoint that names such a phone.

**The screens' 25 s stay open.** Over twelve moments of leaving, a chart took 19 to 24 s to doubt the dose with a server, and 15 to 25 s with none.
Some wait cannot be avoided. In one history a phone is in reach and between two messages. In the other it has left and given the dose. Until its next message is due, every other device has had the same from it: nothing.
A build that doubted both after 2 s had a healthy ward's dose in doubt for 14% of the time with a server and 77% with none, and put the ordinary day at 3.2%.
But the wait's length follows from how often phones speak, which is a choice of airtime and battery. Speaking more often was not tried.

**It is now a limit of promise 12.** `TestABoardDoubtsADoseSoonAfterItsPhoneLeavesReach` demands that the form names the phone for as long as the board is behind.
[The table of who has been heard](../who-has-been-heard.md) has since replaced the fixes of the second and fourth rows.

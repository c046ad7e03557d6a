# R4: in or after an outage, a given dose can be plainly due

Partly fixed. A review of the project's stated limits listed it.

| Case | Now |
| --- | --- |
| Another ward's unheard phone gave it | A phone that has recorded care of a patient on the board in the last 4 hours must be heard too. `TestWithNoServerAPhoneThatHasWrittenOnTheChartMustBeHeard`. To wait for every phone would leave no dose due. |
| The API, or a phone that is now off, saved it while this app was closed | A hub says how far the history had got 12 to 24 s before it lost the server, by the copies that it holds. An app that is short of that says so. `TestAnAppThatWasClosedSaysThatItLacksADoseFromTheAPI`. A dose that no hub had held is still missed. |
| Its phone left reach under 25 s ago, or 15 s with a server | **Open.** `TestADoseFormKnowsAtOnceThatAPhoneHasLeftReach` is expected to fail. The form could have the ward's phones polled, which was not tried. |
| It was over 2 hours early, or under no order | Kept. Off-shift phones are unheard after every restart, so without a bound each restart would doubt every order. |

The first two tests fail on 0.7.0.

**Cost.** In an outage, more doses say Ask if given for patients whom another ward has just had. Hubs are asked about those phones too.

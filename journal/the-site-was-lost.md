# The site was lost

## The problem

0.8.0 could make a mirror the server, but the manual gave that two sentences, and every way of doing it was wrong in one direction.
Revoke the lost phones first, and every record that survivors carried for them went to review: after three hours with no server, that is most of the shift's care.
Take the survivors in first, and whatever a seized phone had signed meanwhile was stamped like any other record, whether it came directly or through a survivor.

## Whose word says that a write is from before the raid

| Option | Why not |
| --- | --- |
| The write's own time | The thief sets it. |
| Whatever survivors list when the operator presses the button, as an ordinary revocation does | A seized phone in reach hands survivors new writes before then. A survivor that comes a day later gets nothing in. |
| The time in a stretch's label | It is that of the oldest write. Holders join stretches, so a thief's write takes the time of the honest ones before it. A spread copy's is its author's word. We first meant to use it, and found both by reading `join.go` and `stock.go`. |
| Only the time of a stretch's newest write | Safe, but one forged write sends up to 2,047 honest ones to review. |
| A diary of every arrival | About 100,000 entries on a phone after 72 hours (estimated), for a question that is asked once in a mission. |
| **Up to eight arrival times in each stretch's key, kept at its longest pauses** | Built. It costs 12 to 96 bytes a stretch. A write can only seem to have come later than it did. |

The server asks how long ago, and not when, so a survivor's clock need not be right.

An id is not enough. A thief can sign something else under a witnessed id, and hand that to another survivor. So a write is believed only from the holder that witnesses it, and is asked of that one.
The ids go on the roster too, or the next server would flag them as stamped after their phone's revocation.

## The order

1. **The door is shut from the first moment.** Callers still hand over the roster, so the operator sees who is calling, but nobody is admitted. Phones go on through their hubs.
2. **The phones are revoked before any is let in.** The revocation cannot yet list the trusted positions, since the history has not come. Listing none would have had every status count a million flagged events, so it is left unbounded, and a later record bounds it.
3. **The servers are revoked last,** since that voids whatever has not come. It also voids what they stamped after the time, since raiders may leave a server running with its link to the mirror up. Until then the new server follows no other.

Each step can be repeated, and the folder has the stage. So the kit is never stored, and a closed window or a power cut loses nothing.
No device is ticked by default. One press ticks those that are calling, and the confirmation names any caller that would be revoked.

A mirror's start at boot still says `--mirror`. Rewriting the service needs an administrator, so the folder overrules the flag.

## Results

36 command-line phones on loopback, with 100,200 records. The server died, and each phone wrote five notes. Then 24 phones were lost with all three hubs, and five of them wrote again within reach of the rest.
On a busy machine, one run took 5.0 s from the command to its report. All 180 notes were in the charts with no review, and the 5 forged ones were held and in no chart.
In a second run, copies of the same survivors were also given to an ordinary replacement. It ended with the same records and the same gaps, and the 5 forged notes in the charts.

The operator's steps, for a mirror and 3 survivors of 180 phones, are counted from the screens. Each press, tick, file or command is one. Moving the phones to the new address is the same in both, and is left out.

| | 0.8.0 | Now |
| --- | --- | --- |
| Make the mirror the server, also at boot | 3 commands | 3 |
| Wait for the roll call | 5 minutes | None |
| Revoke 177 phones | 180: the tab, 177 ticks and 2 presses | 4: the time, one press to tick, and 2 presses |
| Revoke the server | 4 | None |
| Write off the gaps | 3 | None |
| Learn which charts to check | No such list | 1, to print |
| **In all** | **190** | **8** |
| Minutes, estimated: no person was timed | 20 to 30, and then a review of every carried record | 3 to 5 |

A blank machine takes 5 more steps in the browser, of which giving the kit a second time is one: its first page cannot hand that on without storing it.
Packing 40 patients took 5 steps each and gave 40 codes. It now takes 4 steps, and gives one. 200 patients with 500 records each packed in 4.0 s.

## What the tests got wrong

One started a survivor within reach of both the seized server and the new one, and once in three runs the phone chose the seized one. Nothing can tell it otherwise before it has heard of the revocation. The card now says to work out of the raiders' reach.

Another expected only the forged notes in review. On a slow run, it also had three saved writes of the lost phones. The likely cause is that the two survivors were not their keepers, and got spread copies only after the raid, which the rule sends to review. Its lost phones now write only in the outage.

With any one of three guards turned off, a test fails: the shut door, the arrival times, and the cut-off of a lost server.

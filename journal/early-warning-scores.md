# Early warning scores

**The problem.** The board went by triage alone. In a trial, a green patient with BP 60/40 and GCS 6 stayed at row 29 of 30.

## Which score

| Option | Outcome |
| --- | --- |
| NEWS2 from 16, and NHS England's national PEWS below that | Chosen. Both need little beyond what the form already took, and we could open a checked table of the second. |
| The South African Triage Scale's score | It covers all ages, but we found no table to check its thresholds against. |
| Bedside PEWS | We found its table, and also reports that using it needs permission. |

As published, NEWS2 gives that patient only 6, a medium flag, since the other signs were not taken. So a band of the table can carry a level of its own, and ours makes GCS 8 or less high.
PEWS gives a child with no pressure at all 4, which is no flag, so ours flags any sign of 4 points. The table and the manual mark both as ours.

## Which readings

Scoring only the last set would drop the flag when someone records a temperature alone. Letting readings expire would drop it when nobody has looked, which is the worst time.
So the score takes the latest number for each sign, and shows the time of any older one. Oxygen would then count for ever, since nobody types a zero: an SpO₂ with no oxygen beside it means room air.

## Cost

Vital signs are most of what is written, and the app's board did not fold a chart again for them. It still does not. A summary keeps its eight latest readings, and takes in a set that is plainly the newest.
Any other set waits for a fold. A seeded test compares the board with a whole fold after each set.

With no server, only an open chart subscribes to its observations, to save airtime. Subscribing whole wards was not tried, since the model for that design had already priced it at 79% of the air against 50%.
A hub cannot score a set itself, as it knows no ages. So the author marks a set that bears on a flag, and those have a topic of their own.

Laboratory results are text with their units. Haemoglobin is in g/dl in one country and g/l in the next, so a number under a fixed label invites a tenfold slip.

## Not settled

The drill's generated ward has 80 of its 90 patients flagged. Its vital signs were not made to be scored, but a real ward that was flagged so widely would need its own thresholds.

# Closing the judge's blind spots

A review found that [the judge of clinical truth](clinical-truth.md) skipped a story while any paperwork was outstanding (J1), and never looked at splits, tasks, flags, fluids or papers (J2).

| Blind spot | Now |
| --- | --- |
| Paperwork outstanding | Each allergy must be on the chart that it was typed on. Care in a stay that no record has ended must put its wristband on a board. No doubt excuses either. Tourniquets, wrong blood and open orders must be on their charts too. |
| To sort | At the end, staff press whichever button is true, and the chart is judged again without that excuse. That found N951. |
| Splits | A new slip types one record on a neighbour, and splits it off later. |
| Tasks, flags and fluids | Stories have tourniquets, shocked vital signs and drinks. They are drawn after the rest, so a seed keeps its old acts. |
| Papers | The Summary's data is weighed as the chart is, with its tourniquets and transfusions. |
| Case and digits | `-respelt` types kinds, field names and words in capitals, and amounts in Arabic digits. CI plays its stories both ways. |

Judging everything while paperwork is outstanding was rejected: nothing in the records can say which stay a triage is in while its arrival is on paper.

| Stories | 0.7.0 | This code, before N762 and N763 were fixed |
| --- | --- | --- |
| 10,000 from seed 30100000: wrong and unmarked | 447, of which 443 are tourniquets | 2 |
| The 1,068 of those in the app with no slip or outage: under To sort | 9 | 9 |

Those 1,068 ended with 202 alerts on 0.7.0, and with 202 once N762 and N763 were fixed.
In capitals, 0.7.0 fails 75 of 100 stories from seed 32000000. This code's first run failed 194 of 300, which found N760 and N761.

With R9 fixed too, 10,000 fresh stories from seed 31000000 had one unmarked wrong answer, which was more of N763. In capitals, 8,000 from seed 32000000 had one, N765.

**A wrong count.** Alerts were at first counted when a story was last judged, which gave 0.7.0 only 198. A story that has failed is judged no more, so they are now counted at the end.

**Still not judged.** Lost pages, reads in the middle of a rebuild, the forms' JavaScript and the papers' layout. Nor are the times of doses, or unfit blood, after a clock has jumped.

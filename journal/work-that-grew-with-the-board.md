# An app's work that grew with its board or its chart

## The problem

In a rebuild of `ridgeback-wifi` the 180 apps filled the drill's cores, so screens were right late. A profile of one
minute of it had 424 s of processor time. The apps' turns took 167 s and their checks of doses 65 s. No one function led.
These parts did work for a whole board or chart where one record had come:

| Part | Seconds | Why |
| --- | --- | --- |
| Keeping the subscription | 28 | Each new record had the app go through every line, to find the same topics. |
| Adding to a decoded chart | 18 | The stamp of a post had the chart copied, with no room to spare, so the next post copied it again. |
| `order.Arrange` | 18 | It built an index, with a dozen maps, at each read of a chart. |
| `Behind` | 13 | It searched the list for each of thousands of charts. |
| A line's units | 6 | It arranged the chart a second time, to find that no alert names a transfusion. |
| The order of the decoded charts | 4 | Each read went through all of them. |

## What each change gains by itself

From Go benchmarks on a busy machine, so the ratios are better than the times. The chart cache's were run three times,
old and new in turn, and the table has the medians. The others were run once.

| Change | Benchmark | Small | Large |
| --- | --- | --- | --- |
| With a server, the subscription stands until a patient comes or goes, or the list or the open chart changes. | `KeepSubscribed`, 30 and 1,000 patients | 13 µs to 0.2 | 473 µs to 5 |
| New entries are merged into a chart in place. | `APostAndItsStamp`, 30 and 3,000 records | 33 µs to 11 | 1,680 µs to 59; 980 kB to 11 |
| One pass shows that a chart is plainly in order. | `Arrange`, 30 and 3,000 entries | 92 µs to 7; 375 allocations to 3 | 3,540 µs to 590; 7,365 to 16 |
| A card remembers where the list had it. | `Behind`, 30 and 3,000 charts | 390 ns to 140 | 760 ns to 280 |
| The decoded charts are in a linked list. | `ReadADecodedChart`, 30 and 3,000 charts | 700 ns to 210 | 31,000 ns to 350 |
| A chart is arranged for its units only if an alert names one of its transfusions. | None. It spares one read of the chart in each fold of a line with alerts. | | |

The first five each have a seeded test against the plain way. That of `Arrange` draws 200,000 small charts whose links, edges
and notes may name anything, and it failed when any of four conditions was taken out.

The costs: a chart that is not plainly in order has up to one more pass, and a caller inside the chart cache may not keep
a chart's stamps while more is filed on it.

## A wrong guess

The guess was that many folds are needless, and that who a patient is could be kept between them. A drill with a short
history counted them: in the rebuild about nine folds in ten of a patient on the board gave a different line, and the
commonest cause was a colleague's new dose. So there were few to leave out. To keep a part of a fold would need each record
to be read once for all folds, and a fold marks its records as it goes. That was not tried.

## What is left

- A fold puts every alert in words, though most were there before (16 s).
- One try of a dose's check folds the patient four times (43 s). The second and third differ only if a post came between.
- With no server, the subscription is still worked out from the whole board and all the cards.
- The search for an added entry's earlier copy still passes over the chart, though it no longer hashes each id.

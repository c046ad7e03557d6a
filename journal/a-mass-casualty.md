# A mass casualty

**The problem.** Registering and triaging one casualty took ten taps on three screens, and nothing showed free beds or who had waited longest.

**The colour is the Record button.** A scan and a colour write the registration and the triage. The second half of a double tap lands on an empty form, which records nothing.
A wristband that is in use is confirmed with another button, so that no double tap can pass its warning.

**Wristbands have random numbers,** of 40 bits, as unknown patients already had. A running number would need a server, or a range for each phone. The QR encoder is a script, since the engine's module has no room.

**The theatre's queue is the ward's theatre tasks,** not a new kind of record. So it is on the chart, the ward's list and the papers, and one press takes it off them all.

**Other wards.** The phone at the gate needs other wards' beds, and folds only its own ward's charts.

| Option | Outcome |
| --- | --- |
| Ask the server | Nothing with no server. |
| Always fold every ward's summaries | Several times the folding on every phone, for a screen that few open. |
| Fold them while the screen is in use | Chosen. The screen opens at once, says how many charts are not counted, and fills in. |

The queues first used the board's order, with flags. But a phone has no vital signs of other wards, so two phones would have shown two queues. They now go by triage alone.

**The board was too slow.** At Ridgeback's size, with the CPU slowed four times on a busy machine, its 40 rows with flags took a median of 552 ms to open, and 1,094 ms in Arabic.
The profile showed layout, and 140 KB of rows from the engine. It now asks for eight rows, which is 10 KB, and adds more as it is scrolled.

**Measured,** by `web/test/speed/screens.js`: 1.2 million events, 90 patients on the board and 537 in care. The browser was slowed 3.4 to 4.6 times, and shared two cores with the server and three phones, on a machine that was loaded twice over.
So these do not show that every screen opens within 200 ms, and no run on a quiet machine has finished. Each is the median, and the worst, of five, in ms.

| Screen | English | Arabic |
| --- | --- | --- |
| Board | 113; 275 | 132; 360 |
| Mass casualty | 68; 180 | 42; 79 |
| Wristbands | 105; 117 | 81; 127 |
| Queues and beds | 164; 400 | 250; 906 |
| Trends | 236; 1,459 | 119; 285 |
| To do | 224; 377 | 288; 403 |
| Chart | 473; 533 | 241; 935 |

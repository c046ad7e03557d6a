// Package bedside judges what staff would see after a server has started: the open phones' screens, and the server's own
// board, stock of blood and report. It goes by the drill's record of what was written, and takes nothing on an app's word.
//
// # When a phone is right
//
// A phone is judged while it is open and in the server's reach. One that comes to be so later than the start has three
// seconds first. It is right while all of these hold:
//
//   - Its board has every patient of its ward who is in care.
//   - Each of their charts has every essential record and dose that the server can get, but for the last three seconds'.
//   - A discharged patient who is still on its board has the discharge on their chart.
//   - It doubts no patient's doses without a reason. There is one if a phone of the ward, or one that has recorded care on
//     the chart, is not open and in reach; or if the awake phones cannot name every record that was stamped. Care is a dose or an
//     essential record, or else anything but an observation, such as surgery, within four hours of that phone's last write.
//
// A record counts once it is on the app's chart, which leaves out folding and drawing. The app says what it files, and
// every chart is also read in full at the start, and again, a few phones at a time, before the site is called ready.
package bedside

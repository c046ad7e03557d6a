// Package heard keeps the table of who has been heard, and finds from it the phones that may hold a dose which a reader lacks.
//
// Most of a site's phones are silent at any moment, and nearly all of those have only been put away. So each phone signs a
// row that says beforehand what its silence would mean. A relay, which is a server or a hub, hears those rows. Relays copy
// them to each other, so the table outlives any one of them.
//
// A row that says "put away" is worth something only while a relay would have heard the next one. That is the table's
// watch. If it lapses, every silent phone may have been used meanwhile, unless another relay's watch covered that time.
//
// Like the rest of the core, this package has no socket, file, clock or goroutine.
//
// # Invariants
//
//  1. A row is taken only if its phone signed it, and only in place of one with a lower number. No clock orders rows.
//     Any peer's word is enough to drop one for a later one that says the phone is in use, since that can only add doubt.
//  2. A silent phone is excused only by its own row, under an unbroken watch, and only for a reader that has all that the row names.
//  3. A phone that is not in the table is not excused.
//  4. Times go between devices as ages. Where clocks differ, the later one is used, which doubts more.
//
// # Where things are
//
//	table.go     the entries, and the watch
//	silences.go  which phones are in doubt
//	exchange.go  keeping the two ends of a link in step
//	stored.go    what a relay keeps through a restart
//	progress.go  how far the last server had got
//	calls.go     a relay's part in a Confirm
//
// # Limits
//
// These bound promise 12 in docs/internals/promises.md.
//
//   - A board or a chart takes up to 25 s to miss a phone that has gone out of reach, since one in reach is silent between its
//     messages too. A dose's form does not wait for that: it calls each phone in use that could have given the dose, and warns
//     unless all answer within 3 s.
//   - Nothing can show a dose on a phone that was put away, and then taken out where the app's relay could not learn of it.
//     That holds with a server and with a hub. After over 30 s with neither, every phone must be heard again.
//   - A phone that has been silent for over 4 hours is not taken to know of an order that was then made with a server. One that
//     was put away is not taken to know of any such order since the last gap in the watch.
//   - Nothing can show a dose on another ward's unheard phone, unless that phone had lately written on the chart. To have
//     opened the chart is not enough. Of those that made only observations, a form calls just the latest, and only with a server.
//     Nor can anything show a dose that such a phone saved in a server's last 24 s, if no phone in touch holds it.
//   - With no server, an app waits for a written-off phone only once one of its new records has come to that app, and never if
//     the phone was copied or is retiring.
//   - The app and the API doubt the same doses: those that a silent phone could have given. With no relay in reach, an app
//     doubts them all.
//   - A phone also counts as unheard while the app may lack one of its records, even if a later one is on the screen.
//   - A phone that leaves in an outage with records that no server has is unheard once every hub that had those has restarted.
//     Phones with no ward count as every ward's.
package heard

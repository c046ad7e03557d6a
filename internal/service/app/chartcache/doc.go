// Package chartcache files a phone's history by chart. The engine keeps it by position, in pages that are slow to decode
// and each hold a little of every chart, and keeps only the recent ones.
//
// So a chart comes from two sources. The server gives what care needs of it, however old, and the engine's runs add
// what is new. The server's list of charts in use says when those two have left something out.
//
// None of it counts as a copy. But with no server, colleagues' records and old charts cannot be had again, so a failed
// read deletes nothing.
//
// # What is kept
//
// A chart is in use if its patient is in care, or its unit of blood is in stock, is out, or has an open alert. So is any chart
// that must be read with one of those. The app keeps this much of each:
//
//   - A chart of its ward, of blood, that staff have opened, or that has one of its own unsaved writes is kept whole, but for
//     old notes and vital signs. Of those it has the newest 1,024, the latest reading of each sign, and the 1,024 records
//     after a merge or a split.
//   - Another ward's chart is a summary. It has no notes, vital signs or closed orders, and only the last dose of each drug
//     and open order. It has all its drugs if it has a merge, a split or care that is dated by day alone.
//   - A day after a unit was given or discarded, the app keeps only what it was, what became of it and when, and the wristband
//     that it went to. That stays for the whole mission.
//   - A chart that is not in use has a card for Find, for 30 days. The patient's name and chart stay for a day after their
//     last use, or while an alert is open.
//
// Charts take a sixth of the least budget. When that is full, the app gives up charts that are not in use, then all but the
// newest 16 notes and vital signs of each chart, then other wards' summaries, and then the charts of patients who have left
// with an open alert. What is left is kept even if it passes the budget. An app that is told that it is revoked erases it all.
package chartcache

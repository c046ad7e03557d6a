// Package record reads stored events as the records of a chart. The other clinical packages are built on it.
//
// It says what a record's fields are, when its care was given, whether a correction has struck it, which other records its
// author had seen, and how an alert is raised. It keeps these invariants:
//
//  1. Any body is accepted. A field that is not understood is treated as absent, and is shown as it was written.
//  2. Nothing here reads a clock, so the same records always give the same answer.
//  3. A record counts as seen only if its reader's write says so. An alert can be needless, but time never ends one.
package record

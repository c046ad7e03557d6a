package roster

import "lifeboat/internal/model/event"

// mostUncheckedSpans keeps a record short, since every phone has the roster.
const mostUncheckedSpans = 64

// Unchecked is entries whose bodies were put back on their authors' word, because no sealed hash was left to check them by.
type Unchecked struct {
	_    struct{} `cbor:",toarray"`
	At   event.Spans
	More int // how many others there are
}

// UncheckedAt describes some such entries.
func UncheckedAt(all event.Spans) *Unchecked {
	listed := all[:min(len(all), mostUncheckedSpans)]
	return &Unchecked{At: listed, More: all.Len() - listed.Len()}
}

// Len is how many there are.
func (u Unchecked) Len() int { return u.At.Len() + u.More }

// Unchecked is all that any server has recorded.
func (r *Roster) Unchecked() Unchecked { return r.unchecked }

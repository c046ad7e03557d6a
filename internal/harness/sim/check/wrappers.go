package check

import (
	"bytes"
	"slices"

	"lifeboat/internal/model/event"
)

// A wrapping is where one record's wrappers were first met.
type wrapping struct {
	record event.ID
	at     event.Spans
}

// wrapsOneOf reports whether a write is a wrapper of one of some records.
func (r *Record) wrapsOneOf(w *write, records map[event.ID]bool) bool {
	return slices.ContainsFunc(r.wrappings, func(x wrapping) bool { return records[x.record] && slices.ContainsFunc(w.stamps, x.at.Has) })
}

// addWrapper takes a server's wrapper for an outside write. Once all of a record's have been met, it must be one that was written.
func (r *Record) addWrapper(e event.Entry) *write {
	if wrapped, at, complete := r.pieces.Add(&e); complete {
		r.wrappings = append(r.wrappings, wrapping{wrapped.ID, at})
		same := func(w *write) bool {
			return w.ID.Phone == wrapped.ID.Phone && w.Kind == wrapped.Kind && (wrapped.Body == nil || bytes.Equal(w.Body, wrapped.Body))
		}
		if _, expected := r.expected[string(wrapped.Body)]; !expected && !slices.ContainsFunc(r.order, same) {
			r.Fail(finding(ErrStranger, "%s wraps %s %.14s, which is not what was written", e.Position, wrapped.ID, wrapped.Body))
		}
	}
	return r.add(*e.AsWritten())
}

// Unwrapped is a history without its wrappers, as readers see it.
func Unwrapped(history []event.Entry) []event.Entry {
	return slices.DeleteFunc(slices.Clone(history), func(e event.Entry) bool { return e.IsWrapper() })
}

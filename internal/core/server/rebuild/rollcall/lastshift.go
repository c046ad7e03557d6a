package rollcall

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

const (
	// The last shift is the phones that wrote within this long of the last stamp before this server's term.
	lastShiftOver = time.Hour
	// Fewer phones than this say little about the rest of a site, so the roll call then waits for the whole roster.
	leastShift = 10
	// The last shift is looked for among this many entries, which is one page of the default size.
	endEntries = 16384
)

// A LastShift is the phones that were in use when the last server stopped. At night most of a roster is off the site,
// or has left for good, so a majority of it would never answer. These are the ones that can, and that have the newest writes.
type LastShift struct {
	phones map[event.PhoneID]bool
	ended  int64 // the last stamp, in Unix seconds
}

// lastWriters works a shift out from each phone's last stamp.
func lastWriters(stamps map[event.PhoneID]int64) LastShift {
	shift := LastShift{phones: map[event.PhoneID]bool{}}
	for _, stamped := range stamps {
		shift.ended = max(shift.ended, stamped)
	}
	for phone, stamped := range stamps {
		if shift.ended-stamped <= int64(lastShiftOver/time.Second) {
			shift.phones[phone] = true
		}
	}
	return shift
}

// ReadLastShift returns a job that reads the end of the history, or nil if none is needed. There is another if more of
// that comes. Most roll calls are over before the first. Its result must be given to NoteLastShift.
func (r *RollCall) ReadLastShift() func() LastShift {
	if r.over || r.reading || r.terms.RollCallAge() < StragglerGrace {
		return nil
	}
	source := r.endOfEarlierTerms().Intersect(r.history.Ledger.Known())
	if slices.Equal(source, r.shiftFrom) {
		return nil
	}
	var readers []func() ([]event.Entry, error)
	for _, page := range source.Pages() {
		read, _ := r.history.Ledger.Reader(source.Within(page).Hull())
		readers = append(readers, read)
	}
	r.shiftFrom = source
	r.reading = true
	return func() LastShift {
		stamps := map[event.PhoneID]int64{}
		for _, read := range readers {
			entries, _ := read() // without them, the roll call only waits longer
			for i := range entries {
				if e := &entries[i]; e.ID.Phone != 0 {
					stamps[e.ID.Phone] = max(stamps[e.ID.Phone], e.Stamped)
				}
			}
		}
		return lastWriters(stamps)
	}
}

// NoteLastShift takes the result of ReadLastShift's job.
func (r *RollCall) NoteLastShift(shift LastShift) {
	r.reading = false
	r.lastShift = shift
}

// stillOn reports whether the shift is large enough to go by, and so recent that it is likely still on the site.
// An old one may only be the last that the phones within reach know of.
func (l LastShift) stillOn(nowS int64) bool {
	return len(l.phones) >= leastShift && nowS-l.ended <= int64(shareplan.ShiftWindow/time.Second)
}

// endOfEarlierTerms is the last positions before the open term, endEntries at most.
func (r *RollCall) endOfEarlierTerms() event.Spans {
	var end []event.Span
	left := endEntries
	for _, span := range slices.Backward(r.history.Extent) {
		if span.Term != r.terms.Open() && left > 0 {
			span.From += uint32(max(0, span.Len()-left))
			left -= span.Len()
			end = append(end, span)
		}
	}
	return event.SpansOf(end...)
}

// shiftWait is what a majority of the last shift still takes, if there is a shift to go by.
func (r *RollCall) shiftWait() (wait Wait, ok bool) {
	if !r.lastShift.stillOn(r.clock.Present() / 1000) {
		return wait, false
	}
	size := 0
	for _, m := range r.history.Roster.Members() {
		if !clients.Expected(m) || !r.lastShift.phones[m.Phone] {
			continue
		}
		size++
		if h := r.clients.Line(m.Line); h == nil || !h.Heard {
			wait.Among = append(wait.Among, m.Label)
		}
	}
	wait.Phones = size/2 + 1 - (size - len(wait.Among))
	return wait, size >= leastShift
}

// lastShiftHeard reports whether most of the last shift has answered.
func (r *RollCall) lastShiftHeard() bool {
	wait, ok := r.shiftWait()
	return ok && wait.Phones <= 0
}

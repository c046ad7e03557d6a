package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/model/event"
)

const (
	// The last shift is the phones that wrote within this long of the last stamp before this server's term.
	lastShiftOver = time.Hour
	// Fewer phones than this say little about the rest of a site, so the roll call then waits for the whole roster.
	leastShift = 10
)

// A lastShift is the phones that were in use when the last server stopped. At night most of a roster is off the site,
// or has left for good, so a majority of it would never answer. These are the ones that can, and that have the newest writes.
type lastShift struct {
	source  event.Spans // the positions that it was last worked out from
	reading bool
	phones  map[event.PhoneID]bool
	ended   int64 // the last stamp, in Unix seconds
}

// lastWriters takes each phone's last stamp.
func lastWriters(stamps map[event.PhoneID]int64) (phones map[event.PhoneID]bool, ended int64) {
	for _, stamped := range stamps {
		ended = max(ended, stamped)
	}
	phones = map[event.PhoneID]bool{}
	for phone, stamped := range stamps {
		if ended-stamped <= int64(lastShiftOver/time.Second) {
			phones[phone] = true
		}
	}
	return phones, ended
}

// stillOn reports whether the shift is large enough to go by, and so recent that it is likely still on the site.
// An old one may only be the last that the phones within reach know of.
func (l *lastShift) stillOn(nowS int64) bool {
	return len(l.phones) >= leastShift && nowS-l.ended <= int64(custody.ShiftWindow/time.Second)
}

// findLastShift reads the end of the history off the server's thread, and again if more of it comes. Most roll calls
// are over before it starts.
func (s *Server) findLastShift() {
	shift := &s.lastShift
	if s.rollCalled || shift.reading || s.now.Mono-s.openedAt < stragglerGrace {
		return
	}
	source := s.endOfEarlierTerms().Intersect(s.ledger.Known())
	if slices.Equal(source, shift.source) {
		return
	}
	var readers []func() ([]event.Entry, error)
	for _, page := range source.Pages() {
		read, _ := s.ledger.Reader(source.Within(page).Hull())
		readers = append(readers, read)
	}
	shift.source = source
	shift.reading = true
	s.later(func() func() {
		stamps := map[event.PhoneID]int64{}
		for _, read := range readers {
			entries, _ := read() // without them, the roll call only waits longer
			for i := range entries {
				if e := &entries[i]; e.ID.Phone != 0 {
					stamps[e.ID.Phone] = max(stamps[e.ID.Phone], e.Stamped)
				}
			}
		}
		return func() {
			shift.reading = false
			shift.phones, shift.ended = lastWriters(stamps)
		}
	})
}

// endOfEarlierTerms is the last positions before the open term, as many as a page of the default size has.
func (s *Server) endOfEarlierTerms() event.Spans {
	var end []event.Span
	left := DefaultPageSize
	for _, span := range slices.Backward(s.history.Extent) {
		if span.Term != s.term && left > 0 {
			span.From += uint32(max(0, span.Len()-left))
			left -= span.Len()
			end = append(end, span)
		}
	}
	return event.SpansOf(end...)
}

// A RollCallWait says what would end a roll call that is all that a rebuild still waits for.
type RollCallWait struct {
	Phones int `json:"phones"` // how many more must be heard
	// Among is the unheard phones of the last shift, if it is those that count. Otherwise any will do.
	Among []string  `json:"among"`
	Until time.Time `json:"until"` // when it ends without them
}

// shiftWait is what a majority of the last shift still takes, if there is a shift to go by.
func (s *Server) shiftWait() (wait RollCallWait, ok bool) {
	if !s.lastShift.stillOn(s.clock.Present() / 1000) {
		return wait, false
	}
	size := 0
	for _, m := range s.roster.Members() {
		if !clients.Expected(m) || !s.lastShift.phones[m.Phone] {
			continue
		}
		size++
		if h := s.clients.Line(m.Line); h == nil || !h.Heard {
			wait.Among = append(wait.Among, m.Label)
		}
	}
	wait.Phones = size/2 + 1 - (size - len(wait.Among))
	return wait, size >= leastShift
}

// lastShiftHeard reports whether most of the last shift has answered.
func (s *Server) lastShiftHeard() bool {
	wait, ok := s.shiftWait()
	return ok && wait.Phones <= 0
}

// rollCallWait is nil while there is anything to fetch, or pages wait for more phones' shares.
func (s *Server) rollCallWait() *RollCallWait {
	if s.rollCalled || s.working() || s.planner.Shortfall() > 0 {
		return nil
	}
	heard, of := s.clients.Answered(func(h *holder) bool { return h.Heard })
	wait := RollCallWait{Phones: of/2 + 1 - heard, Among: []string{}}
	if shift, ok := s.shiftWait(); ok && shift.Phones < wait.Phones {
		wait = shift
		slices.Sort(wait.Among)
	}
	wait.Until = s.Time().Add(s.cfg.SyncPeriod - s.listened()).UTC().Truncate(time.Second)
	return &wait
}

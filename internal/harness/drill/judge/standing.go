package judge

import (
	"slices"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

// The states of a status.
const (
	rebuilding = "rebuilding"
	gaps       = "gaps"
	caughtUp   = "caught-up"
	whole      = "whole"
)

// A Mark is a moment in a drill. Marks only put things in order: a later moment has a higher one.
type Mark int32

// Mark is the present moment.
func (r *Record) Mark() Mark {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Moments
}

// Claimed records a status that was given during the run, by a server that started at since. It catches a server
// that says whole or caught-up too soon, and is right by the end.
func (r *Record) Claimed(since Mark, s Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.contradictsItself() {
		r.Noted.fault(&r.Noted.FalseClaims, "a status said %s with %d missing", s.State, s.Missing)
	}
	if fewest, ok := r.Wholes[since]; s.State == whole && (!ok || s.Events < fewest) {
		r.Wholes[since] = s.Events
	}
	if s.State == caughtUp {
		r.caughtUps = append(r.caughtUps, caughtUpClaim{since: since, events: s.Events, unheard: slices.Sorted(slices.Values(s.Unheard))})
	}
}

func (s Status) contradictsItself() bool {
	return s.Missing > 0 && (s.State == whole || s.State == caughtUp)
}

// checkStanding is the promise that a server says truly where it stands. checkGaps has shown Missing to be true.
func (t *trial) checkStanding() {
	s := t.Status
	t.Unheard = len(s.Unheard)
	if s.contradictsItself() || !slices.Contains([]string{rebuilding, gaps, caughtUp, whole}, s.State) {
		t.fault(&t.FalseClaims, "the status says %q with %d missing", s.State, s.Missing)
	}
	if s.Events > t.Recovered {
		t.fault(&t.FalseClaims, "the status counts %d events, but the export has %d", s.Events, t.Recovered)
	}
	for _, phone := range t.Silent {
		switch {
		case slices.Contains(t.WrittenOff, phone):
		case s.State == whole:
			t.fault(&t.FalseClaims, "the status says whole, but phone %d was never heard", phone)
		case s.State != rebuilding && !slices.Contains(s.Unheard, scenario.PhoneName(phone)):
			t.fault(&t.FalseClaims, "phone %d was never heard, and is not listed as unheard", phone)
		}
	}
	for since, events := range t.Wholes {
		if due := t.knownBefore(since); events < due {
			t.fault(&t.FalseClaims, "a server said whole with %d events, when %d from before its start were still to be had", events, due)
		}
	}
}

// knownBefore counts the recovered writes that a full roll call at that moment would have brought to light.
func (t *trial) knownBefore(mark Mark) (count int) {
	excused := int32(0) // living phones that a roll call need not hear
	for _, phone := range t.WrittenOff {
		if t.survives(int32(phone)) {
			excused++
		}
	}
	for n := number(1); int(n) < len(t.Writes); n++ {
		w := &t.Writes[n]
		stamped := w.Receipt != 0 && w.Receipt <= mark && t.intact(w) && !slices.Contains(t.WrittenOff, int(w.Phone))
		kept := w.Safe && w.SafeAt <= mark && t.Custody && t.Losses-w.Losses+excused < event.SafeCopies
		if t.recovered(n) && (stamped || kept || t.carriedAt(w, mark)) {
			count++
		}
	}
	return count
}

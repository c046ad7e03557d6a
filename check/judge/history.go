package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lifeboat/check/record"
)

// A write is all that its client did and heard about it.
type write struct {
	record.Sent
	who       string
	turn      int   // among all first sendings
	sentAt    int64 // of the first sending
	ids       []string
	positions []record.Position
	safeAt    record.Position  // where it was first told that it was safe
	told      map[string]int64 // when it was first told each state
}

func (w *write) id() string {
	if len(w.ids) == 0 {
		return ""
	}
	return w.ids[0]
}

// reached is when the client first heard that the write had one of the states, or 0.
func (w *write) reached(states ...string) (first int64) {
	for _, state := range states {
		if at := w.told[state]; at != 0 && (first == 0 || at < first) {
			first = at
		}
	}
	return first
}

func (w *write) String() string {
	return fmt.Sprintf("%s by %s (told %v %v)", cmp.Or(w.id(), w.Ref), w.who, w.told, w.positions)
}

// A view is a record.View and when it was seen.
type view struct {
	*record.View
	at   int64
	term uint64 // the last in which its server was heard to be stamping
	// mending is set in the rebuild that follows the corruption of a disk.
	mending bool
	excuses excuses
}

// credits reports whether the view gives a write under its author's name. A clone's name starts with its original's.
// A server that is mending may have lost the name, and must then say so, and give the number of the right phone.
func (s view) credits(author, id string, w *write) bool {
	phone, _, _ := strings.Cut(id, "-")
	return strings.HasPrefix(author, w.Author) || s.mending && id == w.id() && author == "(unknown phone "+phone+")"
}

func (s view) String() string {
	return fmt.Sprintf("the %s %s%s of %s at %d", s.State, s.Source, " "+s.Entity, s.Of, s.at)
}

func (s view) byID() map[string]*record.Line {
	lines := make(map[string]*record.Line, len(s.Lines))
	for _, line := range s.Lines {
		lines[line.ID] = line
	}
	return lines
}

// settled reports whether the view is said to lack nothing that is known of.
func (s view) settled() bool { return s.State == record.Whole || s.State == record.CaughtUp }

// highest gives the last position that is shown of each term.
func (s view) highest() map[uint64]uint32 {
	highest := map[uint64]uint32{}
	for _, line := range s.Lines {
		highest[line.Position.Term] = max(highest[line.Position.Term], line.Position.Seq)
	}
	return highest
}

// places gives each event's index among the lines.
func (s view) places() map[string]int {
	places := make(map[string]int, len(s.Lines))
	for i, line := range s.Lines {
		places[line.ID] = i
	}
	return places
}

// A history is a record, sorted for the rules to look things up.
type history struct {
	upgraded int64 // when the site went to a later release, if it did

	writes       []*write
	byRef, byID  map[string]*write
	byDigest     map[string][]*write
	byEntity     map[string][]*write
	views        []view
	calms        []record.Record
	screens      []record.Record
	absences     []record.Record
	losses       []record.Record // each fault that lost a client, in order
	lost, cloned map[string]bool
}

// gather sorts the records, counts them, and passes on the probes' results.
func gather(records []record.Record, v *Verdict) *history {
	h := &history{
		byRef: map[string]*write{}, byID: map[string]*write{}, byDigest: map[string][]*write{},
		byEntity: map[string][]*write{}, lost: map[string]bool{}, cloned: map[string]bool{},
	}
	terms := map[string]uint64{}
	mending := false
	for _, r := range records {
		switch {
		case r.Sent != nil:
			h.addSent(r, v)
		case r.Told != nil:
			h.addTold(r, v)
		case r.Term != nil:
			terms[r.Term.Server] = r.Term.Term
		case r.View != nil:
			h.views = append(h.views, view{r.View, r.At, terms[r.View.Of], mending && r.View.State == record.Rebuilding, readExceptions(r.View, v)})
			v.Counts[fmt.Sprintf("views: %s %s", r.View.Source, r.View.State)]++
		case r.Probe != nil:
			v.hold(Claim{r.Probe.Promise, r.Probe.Claim}, r.Probe.Failure == "", "%s", r.Probe.Failure)
		case r.Calm != nil:
			h.calms = append(h.calms, r)
		case r.Screen != nil:
			h.screens = append(h.screens, r)
			v.Counts[fmt.Sprint("screens, with a dose plainly due: ", r.Screen.PlainlyDue)]++
		case r.Absence != nil:
			h.absences = append(h.absences, r)
		case r.Fault != nil:
			mending = r.Fault.What == record.Mending
			h.lost[r.Fault.Lost] = true
			if r.Fault.Lost != "" {
				h.losses = append(h.losses, r)
			}
			h.cloned[r.Fault.Cloned] = true
			v.Counts["faults: "+r.Fault.What]++
			if r.Fault.What == record.Upgraded {
				h.upgraded = r.At
			}
		}
	}
	return h
}

func (h *history) addSent(r record.Record, v *Verdict) {
	if h.byRef[r.Sent.Ref] != nil {
		v.Counts["writes sent again"]++
		return
	}
	v.Counts["writes"]++
	w := &write{Sent: *r.Sent, who: r.Who, turn: len(h.writes), sentAt: r.At, told: map[string]int64{}}
	h.writes = append(h.writes, w)
	h.byRef[w.Ref] = w
	h.byDigest[w.Digest] = append(h.byDigest[w.Digest], w)
	for _, entity := range w.Entities {
		h.byEntity[entity] = append(h.byEntity[entity], w)
	}
}

func (h *history) addTold(r record.Record, v *Verdict) {
	told := r.Told
	w := h.byRef[r.Told.Ref]
	if w.told[told.State] == 0 {
		w.told[told.State] = r.At
		v.Counts["writes told "+told.State]++
	}
	if told.ID != "" && !slices.Contains(w.ids, told.ID) {
		w.ids = append(w.ids, told.ID)
		h.byID[told.ID] = cmp.Or(h.byID[told.ID], w)
	}
	if told.State == record.Safe && w.safeAt.IsZero() {
		w.safeAt = told.Position
	}
	if !told.Position.IsZero() && !slices.Contains(w.positions, told.Position) {
		w.positions = append(w.positions, told.Position)
	}
}

// from gives the views that came from the sources.
func (h *history) from(sources ...record.Source) []view {
	return slices.DeleteFunc(slices.Clone(h.views), func(s view) bool { return !slices.Contains(sources, s.Source) })
}

// finals gives the whole histories that were taken at the end.
func (h *history) finals() []view {
	return slices.DeleteFunc(h.from(record.Export), func(s view) bool { return !s.Final || s.State != record.Whole })
}

// about gives the writes that belong in a view.
func (h *history) about(s view) []*write {
	if s.Source == record.Chart {
		return h.byEntity[s.Entity]
	}
	return h.writes
}

// promisedAt is when a write was first promised to last, or 0: when it was safe, or local on a phone that lives.
func (h *history) promisedAt(w *write) int64 {
	switch {
	case w.Bar != "":
		return 0
	case w.Author == "" || h.lost[w.who]:
		return w.reached(record.Safe)
	}
	return w.reached(record.Local, record.Copied, record.Stamped, record.Safe)
}

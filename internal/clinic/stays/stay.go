package stays

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A Summary is one stay, in a form that can be stored. Its times are in Unix milliseconds.
type Summary struct {
	// ID is the event that a record names in its `stay` field to be filed in this stay.
	ID      event.ID `json:"id"`
	Arrived int64    `json:"arrived"`
	// Left and Outcome are empty while the stay lasts. To is where the patient went.
	Left    int64  `json:"left,omitempty"`
	Outcome string `json:"outcome,omitempty"`
	To      string `json:"to,omitempty"`
	// Unconfirmed says that records leave the stay's bounds in doubt: it may be only paperwork of the stay before it,
	// may have begun earlier, or has a discharge in it that was disputed.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// A Stay is the time from one arrival to its discharge.
type Stay struct {
	Summary
	// Arrival began the stay. If nobody recorded an arrival, it is the stay's first record.
	Arrival *record.Record
	// Discharge is the death, or else the last discharge, that ended the stay. It is nil while the stay lasts.
	Discharge *record.Record
	// Ending is when and how the patient left, by all the records of that. It is nil while the stay lasts.
	// LaterDeath is their death, if that came afterwards with no new arrival.
	Ending, LaterDeath *Ending
	// Records are those that stand, in history order.
	Records record.History
	// Landmarks are its registrations, moves, operations and discharges, in order of care.
	Landmarks record.History
	// Ticking are the registrations and the site's own items, which can tick the daily report, in the order in which they count.
	Ticking record.History
	// Doubtful are the records that make it Unconfirmed.
	Doubtful record.History

	arrivals       record.History // several if more than one person admitted the patient
	leavings       record.History // the discharges that ended it or restate that, without any death
	firstFiled     *record.Record // the earliest care since the last discharge that staff have put in it, or nil
	movedBack      *record.Record // the earliest move that is to be sorted, or nil
	mayBePaperwork bool
	unfiled        record.History // the records that may belong to the stay before it or, if it has ended, to a new one
}

// firstEssential gives the stay's earliest record of the kinds that every phone keeps, or nil. All readers agree on it.
func (s *Stay) firstEssential() *record.Record {
	kept := s.Records.Of(record.KindRegister, record.KindTriage, record.KindMove, record.KindSurgery, record.KindDischarge)
	if len(kept) == 0 {
		return nil
	}
	return slices.MinFunc(kept, record.ByTimeOfCare)
}

// Admission gives the first record that put the living patient in a bed, or nil.
func (s *Stay) Admission() *record.Record {
	for _, r := range s.Landmarks {
		switch {
		case Died(r):
			return nil
		case PlaceOf(r).Bed != "" && !toMortuary(r):
			return r
		}
	}
	return nil
}

// ShowsPresence reports whether a record is of care that needs the patient to be here.
func ShowsPresence(r *record.Record) bool { return showsPresence(r) }

// A Chart is one patient's records, filed into stays.
type Chart struct {
	// Stays are in order of time. Only the last can be open.
	Stays []*Stay
	// Death is the record of the patient's death, or nil.
	Death *record.Record

	timing
	history      record.History
	names        names
	bounds       map[*record.Record]int   // the period that each arrival begins, and each discharge ends
	stayOf       map[*record.Record]*Stay // only for the records that are not in the last stay
	unfiled      map[*record.Record]bool
	gainsaid     map[*record.Record]bool // see sinceFiledReturn
	disputes     []dispute
	missingMoves record.History            // the last few whose bodies are not here
	isSettled    func(*record.Record) bool // see settled
	careTimes    []int64                   // see lastCareBefore
	witnesses    map[*record.Record]bool   // see isWitness
	presences    record.History            // see presencesSince
	placed       map[string]bool           // the wristbands that have a registration, a move or a discharge

	landmarked map[string]bool // see hasLandmark
	// backdatedAdmission gives, for an arrival, a second admission that was typed from paper into its stay.
	backdatedAdmission map[*record.Record]*record.Record
}

// Last gives the latest stay. A chart with no record that stands has an empty one.
func (c *Chart) Last() *Stay {
	if len(c.Stays) == 0 {
		return &Stay{}
	}
	return c.Stays[len(c.Stays)-1]
}

// InLast reports whether a record is in the latest stay.
func (c *Chart) InLast(r *record.Record) bool { return c.stayOf[r] == nil }

// End gives the discharge or the death that ended a record's stay. It is nil while the stay lasts, and for a record
// that is under To sort.
func (c *Chart) End(r *record.Record) *record.Record {
	if c.Unfiled(r) {
		return nil
	}
	return cmp.Or(c.stayOf[r], c.Last()).Discharge
}

// Unfiled reports whether a record is under To sort, or is in a stay whose discharge a missing move may dispute.
func (c *Chart) Unfiled(r *record.Record) bool {
	end := cmp.Or(c.stayOf[r], c.Last()).Discharge
	mayDispute := func(move *record.Record) bool { return c.Unaware(move, end) }
	return c.unfiled[r] || end != nil && c.Death == nil && slices.ContainsFunc(c.missingMoves, mayDispute) && end == c.LastDischarge()
}

// Summaries gives the summary of each stay.
func (c *Chart) Summaries() []Summary {
	all := make([]Summary, len(c.Stays))
	for i, s := range c.Stays {
		all[i] = s.Summary
	}
	return all
}

// summarise fills in the rest of a stay, once all its records have been filed.
func (c *Chart) summarise(s *Stay) {
	landmarks := s.Records.Of(record.KindRegister, record.KindMove, record.KindSurgery, record.KindDischarge)
	s.Landmarks = c.InCareOrder(slices.DeleteFunc(landmarks, isPlan))
	s.Ticking = s.Landmarks.Of(record.KindRegister)
	ticksNothing := func(r *record.Record) bool { return !r.IsItem() || r.Origin() != "" || len(TicksOf(r)) == 0 }
	if items := slices.DeleteFunc(s.Records.Of(record.ListedKinds...), ticksNothing); len(items) > 0 {
		s.Ticking = c.InCareOrder(slices.Concat(s.Ticking, items).InHistoryOrder())
	}
	s.Ticking = c.AsMended(s.Ticking)
	if len(s.arrivals) > 0 {
		s.Arrival = s.arrivals[0]
	} else {
		s.Arrival = cmp.Or(s.firstEssential(), s.Records[0])
	}
	s.ID = s.Arrival.ID
	for _, r := range s.arrivals {
		// A discharge that named an earlier one of these would leave the later one open, as a stay of its own.
		if c.names.isNew(r) {
			s.ID = r.ID
		}
	}
	// A patient who comes back is often triaged some time before anyone says that they have arrived.
	if first := s.firstEssential(); s != c.Stays[0] && first != nil && (showsPresence(first) || first.Admits()) && c.names.isNew(s.Arrival) && c.names.filed[s.Arrival] == nil {
		s.Arrival = first
	}
	s.Unconfirmed = len(s.Doubtful) > 0
	s.Arrived = s.Arrival.At()
}

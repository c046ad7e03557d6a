package stays

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// mostListed is how many records one entry of To sort lists. Any others are listed once those have been filed.
const mostListed = 200

// ToSort lists records that may be of either of two stays. A filing of the Records into Earlier or Later settles it.
type ToSort struct {
	Records []event.ID    `json:"records"`
	Text    phrase.Phrase `json:"text"`
	// Earlier names the stay that has ended, by its discharge. If the patient never left, correcting that settles it too.
	Earlier event.ID `json:"earlier"`
	// Later names the present stay, or is New if nobody has yet said that there is one.
	Later string `json:"later"`
}

// ToSort gives what could not be filed, and raises it. The records are put in words by say.
func (c *Chart) ToSort(in *record.Inbox, say record.Describer) []ToSort {
	const mostNamed = 3
	last := c.Last()
	earlier := last
	if last.Discharge == nil && len(c.Stays) > 1 {
		earlier = c.Stays[len(c.Stays)-2]
	}
	if len(last.unfiled) == 0 || earlier.Discharge == nil {
		return nil
	}
	item := ToSort{Earlier: earlier.Discharge.ID, Later: New}
	headline := phrase.Say("alert.mayBeBack")
	if last.Discharge == nil && !last.mayBePaperwork {
		headline = phrase.Say("alert.betweenStays")
	}
	// If only some care is in doubt, and not the arrival, calling that care new would begin one more stay.
	arrived := len(last.arrivals) > 0 && !slices.ContainsFunc(last.arrivals, func(r *record.Record) bool { return c.unfiled[r] })
	if last.Discharge == nil && (!last.mayBePaperwork || arrived) {
		item.Later = last.ID.String()
	}
	records := record.History(slices.Compact(slices.SortedFunc(slices.Values(last.unfiled), record.ByTimeOfCare)))
	for _, r := range record.Head(records, mostListed) {
		item.Records = append(item.Records, r.ID)
	}
	named := append(record.History{earlier.Discharge}, record.Head(records, mostNamed)...)
	var lines []phrase.Phrase
	for _, r := range named {
		lines = append(lines, say(r)+" "+phrase.Say("record.at", "time", in.Site.Clock(r.At())))
	}
	if more := len(records) - mostNamed; more > 0 {
		lines = append(lines, phrase.Say("alert.andMore", "count", more))
	}
	item.Text = phrase.List(". ", lines) + "."
	// The alert names only the first few, so an acknowledgement of it may not have known of the rest.
	alert := in.Raise(record.AlertStay, headline, named, say)
	alert.Acknowledged = false
	alert.Remedy = phrase.Say("remedy.stay")
	return []ToSort{item}
}

// RaisePlans raises the moves and discharges of an open stay that are dated ahead, until one is recorded as done.
func (c *Chart) RaisePlans(in *record.Inbox, say record.Describer) {
	last := c.Last()
	if last.Discharge != nil {
		return
	}
	moved := last.Landmarks.Of(record.KindMove).Last()
	for _, r := range record.Tail(last.Records.Of(record.KindMove, record.KindDischarge), record.LeastReach) {
		if done := r.Kind == record.KindMove && moved != nil && c.knew(moved, r); isPlan(r) && !done {
			in.Raise(record.AlertPlanned, phrase.Say("alert.plan"), record.History{r}, say)
		}
		if r.Kind == record.KindDischarge && isPlan(r) && r.ClockJumped() {
			in.Raise(record.AlertStay, phrase.Say("alert.mayHaveLeft"), record.History{r}, say)
		}
	}
}

// Basis gives the records that say which stay the patient is in, and where. A write that names them settles any dispute among them.
func (c *Chart) Basis() record.History {
	var records record.History
	for _, d := range record.Tail(c.disputes, record.LeastReach) {
		records = append(records, d.claim, d.discharge)
	}
	return slices.Concat(records, c.history.Of(record.KindFiling), c.Last().Landmarks.Of(record.KindRegister),
		c.Unreplaced(c.Last().Records.Of(record.KindMove, record.KindDischarge)))
}

// LastDischarge gives the record that ended the latest stay that has ended, or nil.
func (c *Chart) LastDischarge() *record.Record {
	for _, s := range slices.Backward(c.Stays) {
		if s.Discharge != nil {
			return s.Discharge
		}
	}
	return nil
}

// settled gives a test for the doubtful records that staff have dealt with, though no filing lists them. Acknowledging the
// alert accepts the chart as it was shown. Any filing covers the vital signs that were written before it, unless a
// wrong clock may have parted them from the care that it lists, or their author said otherwise.
func (c *Chart) settled() func(*record.Record) bool {
	acks := slices.DeleteFunc(c.history.Of(record.KindAcknowledge), func(r *record.Record) bool {
		return !strings.HasPrefix(r.Field("alert"), record.AlertStay+":")
	})
	filings := slices.DeleteFunc(c.history.Of(record.KindFiling), func(r *record.Record) bool { return r.Field("stay") == "" })
	return func(r *record.Record) bool {
		knew := func(ack *record.Record) bool { return c.knew(ack, r) }
		followed := func(filing *record.Record) bool {
			// Care that is filed under a discharge shows that an unchecked clock may have put these after it too.
			target := c.names.find(filing.Field("stay"))
			parted := r.UncheckedTime() && target != nil && target.Kind == record.KindDischarge
			return c.typedAfter(filing, r) && !parted
		}
		return slices.ContainsFunc(record.Tail(acks, record.LeastReach), knew) ||
			isVitals(r) && !r.Misdated() && !c.gainsaid[r] && slices.ContainsFunc(record.Tail(filings, record.LeastReach), followed)
	}
}

// thinVitals leaves vital signs out of what is to sort or, if there is nothing else, keeps only the latest.
// Phones let old ones go, and every reader must list the same records.
func (s *Stay) thinVitals() {
	vitals := s.unfiled.Of(record.KindVitals)
	s.unfiled = slices.DeleteFunc(s.unfiled, isVitals)
	if len(s.unfiled) == 0 && len(vitals) > 0 {
		s.unfiled = record.History{slices.MaxFunc(vitals, record.ByTimeOfCare)}
		s.Doubtful = append(s.Doubtful, s.unfiled...)
		s.Unconfirmed = true
	}
}

func isVitals(r *record.Record) bool { return r.Kind == record.KindVitals }

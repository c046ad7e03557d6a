package daily

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// Why a record is not counted, or not in full.
const (
	noAge         = "No age that can be read"
	noSex         = "Arrived, with no sex that can be counted"
	noDiagnosis   = "Arrived, with no health event ticked"
	noProcedure   = "An operation with no procedure ticked"
	strayAddendum = "An addendum whose operation is not on this chart"
	unregistered  = "Has records, and no registration"
	sharedBand    = "Two people may share this wristband"
	disputed      = "Records disagree on whether or how they left"
	unsorted      = "Care that is yet to be sorted into a stay"
	diedLater     = "Died after leaving, with no new arrival"
	notDischarged = "Referred, with no discharge and no care since"
	oddOutcome    = "An outcome that no item counts"
	oddTick       = "A tick that is not among the items"
	oddTime       = "A time that was not understood"
	farOff        = "Written this day, and dated far from it"
	notArrived    = "A record that has not reached this server"
	chartTooLarge = "A chart too large to read in full"
)

// The sources of facts that no item names.
const (
	tick  Source = "(tick)"
	doubt Source = "(doubt)"
)

// A Patient is all that any day's report needs of one chart. It keeps none of the chart's memory.
type Patient struct {
	Key, Name      string
	sex, age, born string
	facts          []fact
	doubted        map[doubtOf]bool // only while it is digested
}

type doubtOf struct {
	record event.ID
	reason string
}

// A fact is one thing to count.
type fact struct {
	source Source
	at     int64
	until  int64 // when a Bed was given up
	record event.ID
	text   string   // a tick's code, or the reason for a doubt
	with   []string // the codes that are ticked beside it
	// stay numbers the patient's stay that the record is in, from 1. ofOperation says that a tick is on an operation's note.
	stay        int
	ofOperation bool
}

// countedKinds are the records that facts come from.
var countedKinds = append(kinds.Where(func(d *kinds.Descriptor) bool { return len(d.Report) > 0 }), record.KindMove)

// Digest finds the facts of one chart. It is told whether records that they rest on were left out for want of room.
func Digest(c clinic.Case, cut bool) Patient {
	p := Patient{
		Key: strings.Clone(c.Key), Name: strings.Clone(cmp.Or(c.Name, c.Alias)),
		sex: identity.SexOf(c.Sex), age: strings.Clone(c.Age), born: strings.Clone(c.Born), doubted: map[doubtOf]bool{},
	}
	stayOf := map[event.ID]int{}
	for i, stay := range c.Stays {
		p.addStay(c, stay)
		for _, r := range slices.Concat(stay.Landmarks, stay.Ticking) {
			stayOf[r.ID] = i + 1
		}
	}
	p.addOperations(c)
	for i := range p.facts {
		p.facts[i].stay = stayOf[p.facts[i].record]
	}
	for _, r := range c.Timeline {
		if r.Missing && !r.Struck && slices.Contains(countedKinds, r.Kind) {
			p.doubt(r, notArrived)
		}
	}
	if cut {
		p.facts = append(p.facts, fact{source: doubt, at: math.MinInt64, until: math.MaxInt64, text: chartTooLarge})
	}
	p.facts = slices.Clone(p.facts) // with no room to spare
	p.doubted = nil
	return p
}

func (p *Patient) addStay(c clinic.Case, stay *stays.Stay) {
	ticks := stay.Ticked()
	if arrival, registered := arrivalOf(c, stay); registered {
		p.add(arrival, fact{source: Arrival, with: codesOf(ticks)})
		if len(c.Rivals) > 0 {
			p.doubt(arrival, sharedBand)
		}
	} else if stay.Arrival.Origin() != "" {
		p.addUnregistered(stay)
		return
	} else {
		p.doubt(arrival, unregistered)
	}
	p.addDoubts(stay)
	p.addTicks(ticks)
	for _, r := range stay.Landmarks {
		p.checkDate(r)
	}
	left := p.addEnding(c, stay)
	if r := stay.Admission(); r != nil {
		p.add(r, fact{source: Admission})
		p.add(r, fact{source: Bed, until: left})
	}
}

// arrivalOf gives the record that dates a stay's arrival, and whether the patient was registered. A referral's file may come
// without its patient, so such a stay has no arrival until this site registers them.
func arrivalOf(c clinic.Case, stay *stays.Stay) (arrival *record.Record, registered bool) {
	if stay.Arrival.Origin() == "" {
		return stay.Arrival, stay.Arrival != c.Stays[0].Arrival || len(stay.Landmarks.Of(record.KindRegister)) > 0
	}
	for _, r := range stay.Landmarks.Of(record.KindRegister) {
		if r.Origin() == "" {
			return r, true
		}
	}
	return nil, false
}

// addUnregistered lists a referred patient whom nobody here has registered, on each day that they had care or a bed here.
func (p *Patient) addUnregistered(stay *stays.Stay) {
	listed := map[string]bool{}
	for _, r := range slices.Concat(stay.Landmarks, stay.Records) {
		day := record.InZone(r.Began(), r.Zone).Format(time.DateOnly)
		if r.Origin() == "" && !listed[day] && (stays.ShowsPresence(r) || slices.Contains(stay.Landmarks, r)) {
			listed[day] = true
			p.doubt(r, unregistered)
		}
	}
	if r := stay.Admission(); r != nil && r.Origin() == "" {
		p.facts = append(p.facts, fact{source: doubt, at: r.Began(), until: cmp.Or(stay.Left, math.MaxInt64), record: r.ID, text: unregistered})
	}
}

// addDoubts lists the records that leave a stay's bounds in doubt, and of those only the first of each day.
func (p *Patient) addDoubts(stay *stays.Stay) {
	listed := map[string]bool{}
	for _, r := range stay.Doubtful {
		day := record.InZone(r.At(), r.Zone).Format(time.DateOnly)
		switch {
		case r.Kind == record.KindDischarge:
			p.doubt(r, disputed)
		case !listed[day]:
			listed[day] = true
			p.doubt(r, unsorted)
		}
	}
}

// addEnding gives when the patient left, which is never for one who is still on a board.
func (p *Patient) addEnding(c clinic.Case, stay *stays.Stay) (left int64) {
	d := stay.Ending
	if d == nil {
		p.checkReferral(stay)
		return math.MaxInt64
	}
	outcome := slices.Index(outcomes, Source(strings.ToLower(d.Outcome())))
	switch {
	case slices.ContainsFunc(c.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertPlace && slices.Contains(a.Events, d.Told.ID) }):
	case outcome < 0:
		p.doubt(d.Dated, oddOutcome)
		p.addTicksOf(d)
	default:
		p.add(d.Dated, fact{source: outcomes[outcome], with: codesOf(d.Ticks)})
		p.addTicksOf(d)
	}
	if death := stay.LaterDeath; death != nil {
		p.doubt(death.Dated, diedLater)
		p.addTicksOf(death)
	}
	return stay.Left
}

// checkReferral lists the patient of an open stay from the day of a referral that no care has followed, since they may have gone.
func (p *Patient) checkReferral(stay *stays.Stay) {
	referrals := stay.Records.Of(record.KindReferral)
	if len(referrals) == 0 {
		return
	}
	last := slices.MaxFunc(referrals, record.ByTimeOfCare)
	caredFor := func(r *record.Record) bool {
		return stays.ShowsPresence(r) && r.CareTime() > last.CareTime()+record.CloseCare.Milliseconds()
	}
	if !slices.ContainsFunc(stay.Records, caredFor) {
		p.facts = append(p.facts, fact{source: doubt, at: last.At(), until: math.MaxInt64, record: last.ID, text: notDischarged})
	}
}

// addTicksOf counts a departure's ticks on its day, whenever they were added.
func (p *Patient) addTicksOf(d *stays.Ending) {
	codes := codesOf(d.Ticks)
	for _, code := range codes {
		p.add(d.Dated, fact{source: tick, text: code, with: codes})
	}
}

func (p *Patient) addTicks(ticks []stays.Tick) {
	for _, t := range ticks {
		p.add(t.Record, fact{source: tick, text: strings.Clone(t.Code()), with: codesOf(stays.TicksOf(t.Record))})
	}
}

// add dates a fact by its record. One that may be of any day is counted on none.
func (p *Patient) add(r *record.Record, f fact) {
	if !dated(r) {
		p.doubt(r, oddTime)
		return
	}
	f.record = r.ID
	f.at = r.Began()
	p.facts = append(p.facts, f)
}

// dated is false of a record whose time of care is given, and not understood.
func dated(r *record.Record) bool {
	field := "at"
	if r.Kind == record.KindSurgery && r.Field("start") != "" {
		field = "start"
	}
	_, understood := r.Moment(field)
	return understood || r.Field(field) == ""
}

// checkDate lists a record whose month or year may be mistyped on the day that it was written. It counts on the day
// that it gives, whose report nobody may ever look at.
func (p *Patient) checkDate(r *record.Record) {
	const day = 24 * 60 * 60 * 1000
	if late := r.Written() - r.Began(); late > 14*day || late < -day {
		p.facts = append(p.facts, fact{source: doubt, at: r.Written(), record: r.ID, text: farOff})
	}
}

func (p *Patient) doubt(r *record.Record, reason string) {
	if key := (doubtOf{r.ID, reason}); !p.doubted[key] {
		p.doubted[key] = true
		p.facts = append(p.facts, fact{source: doubt, at: r.Began(), record: r.ID, text: reason})
	}
}

func codesOf(ticks []stays.Tick) (codes []string) {
	for _, t := range ticks {
		codes = append(codes, strings.Clone(t.Code()))
	}
	return codes
}

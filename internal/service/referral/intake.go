package referral

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
)

// currentFields gives the only fields that a file may bring of a restated kind, as the receiver's own.
// An order is written only by staff who take up its offer.
func currentFields(kind string) []string { return kinds.Of(kind).Referral.Fields }

// isMeasurement reports whether a record only says what was found. It then counts as the receiver's own, with all its fields.
func isMeasurement(r *record.Record) bool {
	return r.Descriptor().Referral.Travels == kinds.AsWritten || flowsheet.IsResult(r)
}

// An Intake is what taking a referral in would do, or has done.
type Intake struct {
	Cover Cover `json:"cover"`
	// Text says who signed the file, whether it is complete, and what its letter says. Offers are its orders in words.
	Text   phrase.Phrase   `json:"text"`
	Offers []phrase.Phrase `json:"offers"`
	// Patient is the wristband at this site. If it differs from the sender's, Notice says why.
	Patient string `json:"patient"`
	// Notice is what staff must read before they take the patient in.
	Notice  phrase.Phrase `json:"notice,omitempty"`
	Records int           `json:"records"` // in the file
	New     int           `json:"new"`     // of those, how many this site did not have
	// Questions has each chart here that may be the patient's, beside what the file says of them.
	Questions []Person `json:"questions"`
	Referred  Person   `json:"referred"`

	placing
	contents      Contents
	site          siteID // names the chart's own records; see Receiver.nameOfOwn
	self          siteID // the receiver's
	here          index
	open          []tasks.Task
	elsewhere     map[string]bool // the originals that staff here have given to another patient
	endedBySender map[string]bool // what the sender itself withdraws in this file
	older         bool            // a newer file is here: its sender's, or that of a site which had this one
	ahead         int64           // the least by which the sender's clock is plainly ahead, in milliseconds
	behind        int64           // see slowBy
	dead          bool            // the patient has died here, and the file tells of no later care
	newest        bool            // neither that, nor this file itself
}

// A Receiver is the site that takes a referral in.
type Receiver struct {
	Site clinic.Site
	Key  trust.Key
	// Knows reports whether Site would have shown any record of a wristband that it has just read.
	Knows   func(wristband string) bool
	Now     int64 // the site's time, in Unix milliseconds
	Answers Answers

	id siteID // as nameOfOwn gives it
}

// nameOfOwn gives the site under whose name a file has the records that are the receiver's own. That is the receiver,
// unless it has imported the sender's export, and so has the very registration that the file tells of.
func (to Receiver) nameOfOwn(c Contents) (siteID, error) {
	sent := map[string]Line{}
	for _, l := range c.History {
		if l.Kind == record.KindRegister {
			sent[l.Origin] = l
		}
	}
	imported := func(r *record.Record) bool {
		l, named := sent[c.sender().abroad(r.Identity())]
		return named && r.Origin() == "" && l.At == r.At() && bytes.Equal(bodyOf(fields{"body": l.Body}), bodyOf(fields{"body": r.Body}))
	}
	for _, key := range c.worn() {
		p, err := to.Site.Patient(key)
		if err != nil {
			return "", err
		}
		if slices.ContainsFunc(p.Timeline, imported) {
			return c.sender(), nil
		}
	}
	return idOf(to.Key), nil
}

// Plan finds the patient's chart at the receiving site, and what it lacks of a referral. It writes nothing.
func Plan(to Receiver, c Contents) (in Intake, err error) {
	in = Intake{Cover: c.Cover, Text: c.Cover.Says(), Offers: []phrase.Phrase{}, contents: c, self: idOf(to.Key), Records: len(c.lines())}
	if err := cmp.Or(c.check(), to.Answers.check()); err != nil {
		return in, err
	}
	if to.id, err = to.nameOfOwn(c); err != nil {
		return in, err
	}
	in.site = to.id
	if in.placing, err = to.place(c); err != nil {
		return in, err
	}
	in.Questions, in.Referred = append([]Person{}, in.questions...), c.person()
	if err := in.readCharts(to.Site); err != nil {
		return in, err
	}
	in.endedBySender = map[string]bool{}
	for _, l := range c.History {
		if l.withdraws() && withdrawer(l.Origin) == c.sender() {
			in.endedBySender[l.Ends] = true
		}
	}
	in.older = slices.ContainsFunc(in.here.records.Of(record.KindReferralReceived, record.KindReferred), in.precedes)
	in.newest = !in.older && !in.here.origins[copyName{c.coverOrigin(), record.KindReferralReceived}]
	if record.InFuture(c.Cover.Made, to.Now) {
		in.ahead = c.Cover.Made - to.Now
	}
	in.dead = in.chart.Discharged == stays.OutcomeDied && !c.showsLifeAfter(in.chart.LastStay.Discharge.At())
	in.behind = c.slowBy(in.self, to.Now)
	in.Patient, in.Notice = keyOfChart(in.chart), phrase.Join(" ", in.notice, phrase.When(in.older, phrase.Say("referral.older")),
		phrase.When((!in.newest || in.dead) && !in.chart.InCare(), phrase.Say("referral.hasLeft")), phrase.When(in.ahead != 0, clinic.ClockAhead(in.ahead)+"."),
		phrase.When(in.behind != 0, clinic.ClockBehind(in.behind)+"."))
	if !in.older {
		for _, order := range c.Cover.Orders {
			in.Offers = append(in.Offers, offerInWords(record.Draft(record.KindOrder, order.Body), to.Site.Zone))
		}
	}
	// Every write is tried beforehand, so that a file is taken in whole or not at all.
	trial := in.run("", "", func(w event.Write) (event.ID, error) { return event.ID{}, w.Check() })
	in.New = trial.lines
	return in, trial.err
}

// showsLifeAfter reports whether a file has care, dated after a time, that nobody gives to the dead.
func (c Contents) showsLifeAfter(at int64) bool {
	return slices.ContainsFunc(c.lines(), func(l Line) bool { return l.At > at && !isTransfer(l) && stays.SuggestsLife(record.Site{}, l.draft()) })
}

// isTransfer reports whether a line says that the patient was sent on, which is often typed long after.
func isTransfer(l Line) bool {
	return l.Kind == record.KindDischarge && stays.OutcomeOf(l.draft()) == "transferred"
}

// slowBy is how many milliseconds of a file's journey may be only its sender's slow clock, or zero. The one sign of that is
// a file of the receiver's own, which the sender took in before it was made.
func (c Contents) slowBy(receiver siteID, now int64) (behind int64) {
	for _, l := range c.History {
		if l.Kind == record.KindReferralReceived && l.Site == "" && siteID(record.SiteOf(l.Origin)) == receiver {
			behind = min(l.draft().Made()-l.At, now-c.Cover.Made)
		}
	}
	if behind <= record.OnTime.Milliseconds() {
		return 0
	}
	return behind
}

func (in *Intake) readCharts(site clinic.Site) error {
	records, open := record.History(in.chart.Timeline), in.chart.Open.Recorded
	for _, twin := range in.twins {
		records, open = record.Weave(records, twin.Timeline), slices.Concat(open, twin.Open.Recorded)
	}
	in.here, in.open, in.elsewhere = newIndex(in.site, records), open, map[string]bool{}
	others, err := relatives(site, in.chart)
	for _, other := range others {
		for _, r := range other.Timeline {
			original := in.site.original(r)
			// The closing of a request shares its result's original, and stays behind when that is split off.
			splitOff := r.IsReport() && len(in.here.facts[fact{original: original, kind: r.Kind}]) == 0
			if (splitOff || !in.here.originals[original]) && !r.IsWithdrawal() {
				in.elsewhere[original] = true
			}
		}
	}
	return err
}

// The fields in which the record of a cover keeps more of its file.
const (
	fieldChartLength = "chart_length"
	fieldWristbands  = "wristbands"
)

// precedes reports whether a record is the cover of a newer file from the same site, or this file's own cover as another site
// has passed it on. The sender's clock may have been put right between two files, so it is believed only if the chart has not grown.
func (in Intake) precedes(r *record.Record) bool {
	cover := cmp.Or(r.Referred(), r)
	c, length := in.contents, int(cover.Get(fieldChartLength).Int())
	if cover.Kind != record.KindReferralReceived || siteID(record.SiteOf(cover.Origin())) != c.sender() || c.ChartLength > length {
		return false
	}
	if cover != r && cover.Origin() == c.coverOrigin() {
		return true
	}
	news := func(l Line) bool {
		original := record.Original(l.Origin)
		return !in.here.originals[original] || l.withdraws() && len(in.here.withdrawals[original]) == 0
	}
	return c.Cover.Made < cover.Made() || c.ChartLength < length && !slices.ContainsFunc(c.lines(), news)
}

// Earlier gives the positions of what referrals had already brought to the chart.
func (in Intake) Earlier() event.Spans {
	var spans []event.Span
	for _, r := range in.here.records {
		if r.Origin() != "" && r.Position.Seq != 0 {
			spans = append(spans, r.Position.Span())
		}
	}
	return event.SpansOf(spans...)
}

// check refuses a file that would bring, as the receiver's own, what no file may.
func (c Contents) check() error {
	unfit := func(l Line) bool {
		return currentFields(l.Kind) == nil && !isMeasurement(l.draft()) || l.Kind == record.KindOrder || l.Origin == ""
	}
	if c.Arrival.Kind != record.KindRegister || unfit(c.Arrival) || slices.ContainsFunc(c.Current, unfit) {
		return phrase.Error("referral.damaged")
	}
	return nil
}

func (l Line) allowedFields() fields {
	body, measured := fields{}, isMeasurement(record.Draft(l.Kind, l.Body))
	for name, value := range gjson.ParseBytes(l.Body).Map() {
		if measured || slices.Contains(currentFields(l.Kind), name) {
			body[name] = json.RawMessage(value.Raw)
		}
	}
	return body
}

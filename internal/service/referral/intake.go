package referral

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
)

// currentFields has the only kinds, and the only fields of each, that a file may bring as the receiver's own.
// An order is written only by staff who take up its offer.
var currentFields = map[string][]string{
	record.KindRegister: {"name", "alias", "sex", "age", "born", "blood_group", "complaint"},
	record.KindTriage:   {"category", "scheme", "note"},
	record.KindAllergy:  {"substance", "reaction", "severity", "note"},
	record.KindTask:     {"task", "text", "due"},
	record.KindDose:     {"drug", "dose", "route", "order", "note"},
	record.KindOrder:    {"drug", "shape", "dose", "route", "every_h", "min_every_h", "max_daily", "indication", "rate", "start", "end"},
}

// isMeasurement reports whether a record only says what was measured. It then counts as the receiver's own, with all its fields.
func isMeasurement(r *record.Record) bool {
	return r.Kind == record.KindVitals || r.Kind == flowsheet.KindFluids || flowsheet.IsResult(r)
}

// An Intake is what taking a referral in would do, or has done.
type Intake struct {
	Cover Cover `json:"cover"`
	// Text says who signed the file, whether it is complete, and what its letter says. Offers are its orders in words.
	Text   phrase.Phrase   `json:"text"`
	Offers []phrase.Phrase `json:"offers"`
	// Patient is the wristband at this site. It differs from the sender's if somebody else has that here.
	Patient string `json:"patient"`
	Records int    `json:"records"` // in the file
	New     int    `json:"new"`     // of those, how many this site did not have

	contents Contents
	chart    *clinic.Patient
	wearer   *clinic.Patient     // the chart that the patient's own wristband opens here, if that is another and is in care
	copies   map[string]event.ID // the records that stand here for each origin
	have     map[string]bool     // the origins of the chart's records
}

// Plan finds the patient's chart at the receiving site, and what it lacks of a referral. It writes nothing.
// A chart is the patient's only if it shares a record with the file. Two people can have both one wristband number and one name.
func Plan(site clinic.Site, siteKey trust.Key, c Contents) (in Intake, err error) {
	in = Intake{Cover: c.Cover, Text: c.Cover.Says(), Offers: []phrase.Phrase{}, contents: c}
	for _, order := range c.Cover.Orders {
		in.Offers = append(in.Offers, order.OrderInWords())
	}
	for _, in.Patient = range c.Wristbands() {
		if in.chart, err = site.Patient(in.Patient); err != nil {
			return in, err
		}
		in.have, in.copies = map[string]bool{}, map[string]event.ID{}
		for _, r := range in.chart.Timeline {
			in.have[originOf(siteKey, r)] = true
			if origin := r.Field(record.FieldOrigin, "continues"); origin != "" && !r.Struck {
				in.copies[origin], in.copies[record.Original(origin)] = r.ID, r.ID
			}
			for _, allergy := range drugs.Statements(r) { // a registration's travel one by one
				in.have[originOf(siteKey, r)+"/"+allergy.Substance] = true
			}
		}
		neverCame := func(l Line) bool { return l.Kind == record.KindCorrection && in.copies[l.Ends] == event.ID{} }
		in.contents.History = slices.DeleteFunc(slices.Clone(c.History), neverCame)
		lines := slices.Concat([]Line{c.Arrival}, c.Current, in.contents.History)
		in.Records, in.New = len(lines), len(in.unseen(lines))
		if in.chart.Records == 0 || in.New < in.Records {
			return in, in.check()
		}
		if in.chart.InCare() {
			in.wearer = in.chart
		}
	}
	return in, phrase.Error("referral.wristbandTaken", "wristband", c.Cover.Wristband)
}

// Wristbands gives the keys that the patient may get at the receiver: their own, or else that with the sending site's mark.
func (c Contents) Wristbands() []string {
	mark := strings.ToUpper(c.Arrival.Origin[:min(len(c.Arrival.Origin), 4)])
	return []string{c.Cover.Wristband, c.Cover.Wristband + "-R" + mark}
}

// Earlier gives the positions of what referrals had already brought to the chart.
func (in Intake) Earlier() event.Spans {
	var spans []event.Span
	for _, r := range in.chart.Timeline {
		if r.Origin() != "" && r.Position.Seq != 0 {
			spans = append(spans, r.Position.Span())
		}
	}
	return event.SpansOf(spans...)
}

func (in Intake) unseen(lines []Line) []Line {
	return slices.DeleteFunc(slices.Clone(lines), func(l Line) bool { return in.have[l.Origin] })
}

// check tries every write beforehand, so that a file is taken in whole or not at all.
func (in Intake) check() (err error) {
	c := in.contents
	unfit := func(l Line) bool {
		return currentFields[l.Kind] == nil && !isMeasurement(record.Draft(l.Kind, l.Body)) || l.Kind == record.KindOrder || l.Origin == ""
	}
	if c.Arrival.Kind != record.KindRegister || unfit(c.Arrival) || slices.ContainsFunc(c.Current, unfit) {
		return phrase.Error("referral.damaged")
	}
	return in.Write("", "", func(w event.Write) (event.ID, error) { return event.ID{}, w.Check() })
}

// Write records what is new, in a ward and in a carer's name. If it is cut short, planning again writes the rest.
// The cover goes last, so a chart that has it has everything.
func (in Intake) Write(ward, carer string, submit func(event.Write) (event.ID, error)) (err error) {
	writeOn := func(key, kind string, body fields) (id event.ID) {
		if err == nil {
			id, err = submit(event.Write{Entities: []event.Entity{{Type: record.PatientType, Key: key}}, Kind: kind, Body: bodyOf(body)})
		}
		return id
	}
	write := func(kind string, body fields) event.ID { return writeOn(in.Patient, kind, body) }
	c, stay := in.contents, in.chart.Stay
	if !in.have[c.Arrival.Origin] {
		if in.wearer != nil { // whoever scans the wristband must learn that its allergies may be on another chart
			writeOn(in.wearer.Key, record.KindTask, fields{"task": tasks.Referral, "text": in.Patient, "stay": in.wearer.Stay, "by": carer})
		}
		arrival := in.asOwn(c.Arrival)
		if in.chart.InCare() && in.chart.Discharged == "" { // nobody recorded their leaving. As an arrival, it replaces no detail in silence.
			arrival["admit"], arrival["stay"] = true, stay
			write(record.KindRegister, arrival)
		} else {
			arrival["admit"], arrival["stay"], arrival["ward"] = true, stays.New, ward
			stay = write(record.KindRegister, arrival)
		}
	}
	for _, line := range in.unseen(c.History) {
		if task, here := in.copies[line.Ends]; here && line.Kind == record.KindTask {
			body := in.asOwn(line)
			body["stay"], body["done"] = stay, task
			write(record.KindTask, body)
			continue
		}
		body := in.marks(line)
		body["stay"], body["kind"], body["record"], body[record.FieldEnds] = stay, line.Kind, line.Body, line.Ends
		if len(line.Units) > 0 {
			body["units"] = line.Units
		}
		write(record.KindReferred, body)
	}
	for _, line := range in.unseen(c.Current) {
		body := in.asOwn(line)
		body["stay"] = stay
		if line.Kind == record.KindTriage && line.At <= in.chart.LastStay.Left {
			delete(body, "at") // the patient is back with the triage that they left with, and it is this stay's too
		}
		write(line.Kind, body)
	}
	if origin := fmt.Sprintf("%s/%d", c.Arrival.Origin, c.Cover.Made); !in.have[origin] {
		body := fields{record.FieldOrigin: origin, "stay": stay, "by": carer}
		cover, errCover := json.Marshal(c.Cover)
		for name, value := range gjson.ParseBytes(cover).Map() {
			body[name] = json.RawMessage(value.Raw)
		}
		err = errors.Join(err, errCover)
		write(record.KindReferralReceived, body)
	}
	return err
}

// marks gives the fields that say where a record came from.
func (in Intake) marks(l Line) fields {
	return fields{record.FieldOrigin: l.Origin, record.FieldOriginSite: cmp.Or(l.Site, in.Cover.From), "at": l.At, "by": l.By}
}

// asOwn gives the body of a line that counts at this site.
func (in Intake) asOwn(l Line) fields {
	body := l.allowedFields()
	maps.Copy(body, in.marks(l))
	return body
}

func (l Line) allowedFields() fields {
	body, measured := fields{}, isMeasurement(record.Draft(l.Kind, l.Body))
	for name, value := range gjson.ParseBytes(l.Body).Map() {
		if measured || slices.Contains(currentFields[l.Kind], name) {
			body[name] = json.RawMessage(value.Raw)
		}
	}
	return body
}

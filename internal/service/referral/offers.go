package referral

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Received is what a chart shows of the referrals of the present stay: the last one's cover, and what they still offer.
type Received struct {
	Text     phrase.Phrase `json:"text"`
	Complete bool          `json:"complete"`
	Offers   []Offer       `json:"offers"`
}

// An Offer is one of the sender's orders that nobody here has decided about. An order whose field "continues" is its
// Origin takes it up, and an acknowledgement whose "alert" is its Origin declines it.
type Offer struct {
	Origin string          `json:"origin"`
	Text   phrase.Phrase   `json:"text"`
	Body   json.RawMessage `json:"body"`
	// InDoubt says that its sender could not tell whether its last dose had been given.
	InDoubt bool `json:"in_doubt,omitempty"`
}

// CameIncomplete reports whether a patient in care came with a file that its sender could not call complete.
func CameIncomplete(p *clinic.Patient) bool {
	cover := p.LastStay.Records.Covers().Last()
	return cover != nil && p.Discharged == "" && cover.Field("complete") != "true"
}

// ReceivedBy gives nil unless the patient came with a referral, and has not left.
func ReceivedBy(p *clinic.Patient) *Received {
	cover := p.LastStay.Records.Covers().Last()
	if cover == nil || p.Discharged != "" {
		return nil
	}
	received := &Received{Text: clinic.Describe(cover), Complete: !CameIncomplete(p), Offers: []Offer{}}
	for _, offer := range p.Offers {
		body, text := Line{Kind: record.KindOrder, Body: offer.Order.Body}.allowedFields(), offerInWords(offer.Order, cover.Zone)
		if offer.Course != offer.Origin {
			body[record.FieldCourse] = offer.Course
		}
		body[record.FieldSince] = since(offer.Offer)
		if offer.Ending != nil {
			text = phrase.Join(". ", text, clinic.Describe(offer.Ending))
		}
		received.Offers = append(received.Offers, Offer{Origin: offer.Origin, Text: text, Body: bodyOf(body), InDoubt: offer.Order.Field(record.FieldDoubt) != ""})
	}
	return received
}

// since gives the time from which an offer's doses were wanted. A file of 0.8.0 or earlier shows only that they were when it was made.
// A sender's fast clock must not put off what had begun by then.
func since(offer record.Offer) int64 {
	made := offer.Cover.Made()
	from, stated := offer.Order.Moment(record.FieldSince)
	if !stated {
		from = made
	}
	if from > made {
		return from
	}
	return min(from, offer.Cover.Written())
}

// NextDose gives the time at which an offer's next dose would be due, or allowed, if it were continued now on a patient's chart.
// It is zero if there is no such time. Staff confirm it, since the sender's clock may have been wrong.
func NextDose(site clinic.Site, key, origin string, now int64) (int64, error) {
	p, err := site.Patient(key)
	if err != nil {
		return 0, err
	}
	offers := cmp.Or(ReceivedBy(p), &Received{}).Offers
	i := slices.IndexFunc(offers, func(o Offer) bool { return o.Origin == origin })
	if i < 0 {
		return 0, nil
	}
	chart, read := event.Entity{Type: record.PatientType, Key: keyOfChart(p)}, site.Read
	draft := event.Event{ID: event.ID{Phone: math.MaxUint32, Counter: 1}, Time: now, Kind: record.KindOrder, Entities: []event.Entity{chart}}
	draft.Body = withField(withField(offers[i].Body, "continues", origin), "stay", p.Stay)
	site.Read = func(entity event.Entity) ([]event.Entry, error) {
		entries, err := read(entity)
		if entity == chart {
			entries = append(slices.Clip(entries), event.Entry{Event: draft})
		}
		return entries, err
	}
	if p, err = site.Patient(key); err != nil {
		return 0, err
	}
	for _, o := range p.Orders {
		if o.ID == draft.ID && (o.Shape == drugs.Scheduled || o.Shape == drugs.AsNeeded) {
			return cmp.Or(o.DueAt, o.ExpectedAt, o.NotBefore), nil
		}
	}
	return 0, nil
}

// addRefusals tells of the offers that staff here have declined, and why.
func (g *gatherer) addRefusals() {
	timeline := record.History(g.patient.Timeline)
	offers := timeline.OffersByOrigin()
	for _, r := range timeline.Of(record.KindAcknowledge) {
		if offer, declined := offers[r.Field("alert")]; declined && g.own[offer.Cover.ID] != nil && fitsInsideAnother(r) {
			line := g.line(r)
			line.Body = bodyOf(fields{"declined": drugs.DrugOf(offer.Order), "note": r.Field("note")})
			line.Ends, line.Course = offer.Origin+"/declined", g.id.abroad(offer.Course)
			g.History = append(g.History, line)
		}
	}
}

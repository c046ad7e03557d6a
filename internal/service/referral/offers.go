package referral

import (
	"encoding/json"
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
}

// ReceivedBy gives nil unless the patient came with a referral, and has not left.
func ReceivedBy(p *clinic.Patient) *Received {
	cover := p.LastStay.Records.Covers().Last()
	if cover == nil || p.Discharged != "" {
		return nil
	}
	received := &Received{Text: clinic.Describe(cover), Complete: cover.Field("complete") == "true", Offers: []Offer{}}
	for _, offer := range undecided(p) {
		body, text := Line{Kind: record.KindOrder, Body: offer.Order.Body}.allowedFields(), offerInWords(offer.Order, cover.Zone)
		if offer.Course != offer.Origin {
			body[record.FieldCourse] = offer.Course
		}
		if offer.ending != nil {
			text = phrase.Join(". ", text, clinic.Describe(offer.ending))
		}
		received.Offers = append(received.Offers, Offer{Origin: offer.Origin, Text: text, Body: bodyOf(body)})
	}
	return received
}

// An openOffer is one that staff have yet to decide about.
type openOffer struct {
	record.Offer
	ending *record.Record // a stop or a refusal of its course that its sender had not seen, or nil
}

// undecided gives the open offers of the last stay. Where two senders offer one course, the later file counts. A course's first
// order is no longer offered once a site further on has ended it.
func undecided(p *clinic.Patient) (open []openOffer) {
	offers := record.Offers(p.LastStay.Records.NewestCovers()...)
	if len(offers) == 0 {
		return nil
	}
	decided, endings := decisions(p), endingsOf(p)
	for i, offer := range offers {
		offered, first := drugs.ReadOrder(offer.Order), offer.Origin == offer.Course
		covers := func(o drugs.Order) bool {
			return o.Course() == offer.Course && (o.Open() || o.Completed) && (first || drugs.SameOrder(o.Prescription, offered))
		}
		continues := func(other record.Offer) bool { return other.Course == offer.Course && other.Origin != other.Course }
		repeats := func(other record.Offer) bool {
			return other.Origin == offer.Origin || other.Cover != offer.Cover && continues(other)
		}
		if decided[offer.Origin] || slices.ContainsFunc(p.Orders, covers) || slices.ContainsFunc(offers[i+1:], repeats) || first && slices.ContainsFunc(offers, continues) {
			continue
		}
		ending := endings[offer.Course]
		if ending != nil && offer.Cover.SawElsewhere(ending.Identity()) {
			ending = nil
		}
		// A cover that was stored by 0.7.0 or earlier does not say what its sender had seen.
		if ending == nil || !first || ending.Origin() == "" || !offer.Cover.Get(record.FieldSaw).Exists() {
			open = append(open, openOffer{offer, ending})
		}
	}
	return open
}

// decisions gives the offers that staff have taken up or declined in this stay.
func decisions(p *clinic.Patient) map[string]bool {
	decided := map[string]bool{}
	for _, r := range p.Timeline {
		if r == p.LastStay.Arrival {
			clear(decided)
		}
		if r.Stands() && (r.Kind == record.KindOrder || r.Kind == record.KindAcknowledge) {
			decided[r.Field("continues", "alert")] = true
		}
	}
	return decided
}

// endingsOf gives the last record that has stopped or declined each course, at any site, and has not been withdrawn.
func endingsOf(p *clinic.Patient) map[string]*record.Record {
	timeline := record.History(p.Timeline)
	courses, withdrawn := map[event.ID]string{}, map[string]bool{}
	for _, o := range p.Orders {
		courses[o.ID] = o.Course()
	}
	for _, r := range timeline.Of(record.KindReferred) {
		if isWithdrawal(r) {
			withdrawn[r.Field(record.FieldEnds)] = true
		}
	}
	endings, offers := map[string]*record.Record{}, offersByOrigin(timeline)
	for _, r := range timeline.Of(record.KindOrder, record.KindAcknowledge, record.KindReferred) {
		switch {
		case r.Stops():
			endings[courses[r.Ref("stop")]] = r
		case r.Declines():
			endings[offers[r.Field("alert")].Course] = r
		case r.Field(record.FieldEnds) != "" && !withdrawn[r.Identity()]:
			endings[r.Field(record.FieldCourse)] = r
		}
	}
	return endings
}

func offersByOrigin(timeline record.History) map[string]record.Offer {
	offers := map[string]record.Offer{}
	for _, offer := range record.Offers(timeline.Covers()...) {
		offers[offer.Origin] = offer
	}
	return offers
}

// addRefusals tells of the offers that staff here have declined, and why.
func (g *gatherer) addRefusals() {
	timeline := record.History(g.patient.Timeline)
	offers := offersByOrigin(timeline)
	for _, r := range timeline.Of(record.KindAcknowledge) {
		if offer, declined := offers[r.Field("alert")]; declined && g.own[offer.Cover.ID] != nil && fitsInsideAnother(r) {
			line := g.line(r)
			line.Body = bodyOf(fields{"declined": drugs.DrugOf(offer.Order), "note": r.Field("note")})
			line.Ends, line.Course = offer.Origin+"/declined", g.id.abroad(offer.Course)
			g.History = append(g.History, line)
		}
	}
}

package referral

import (
	"cmp"
	"encoding/json"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Received is what a chart shows of the last referral that was taken in during the present stay.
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
	r := p.LastStay.Records.Of(record.KindReferralReceived).Last()
	var cover Cover
	if r == nil || p.Discharged != "" || json.Unmarshal(r.Body, &cover) != nil {
		return nil
	}
	decided, covered := decisions(p)
	received := &Received{Text: clinic.Describe(r), Complete: cover.Complete, Offers: []Offer{}}
	for _, order := range cover.Orders {
		if decided[order.Origin] || covered[cmp.Or(order.Course, order.Origin)] {
			continue
		}
		body := order.allowedFields()
		if order.Course != order.Origin {
			body[record.FieldCourse] = order.Course
		}
		received.Offers = append(received.Offers, Offer{Origin: order.Origin, Text: order.OrderInWords(), Body: bodyOf(body)})
	}
	return received
}

// decisions gives the offers that staff have taken up or declined in this stay, and the courses that are open here or finished.
func decisions(p *clinic.Patient) (decided, covered map[string]bool) {
	decided, covered = map[string]bool{}, map[string]bool{}
	covers := map[event.ID]bool{}
	for _, o := range p.Orders {
		covers[o.ID] = o.Open() || o.Completed
	}
	for _, r := range p.Timeline {
		if r == p.LastStay.Arrival {
			clear(decided)
		}
		if r.Stands() && (r.Kind == record.KindOrder || r.Kind == record.KindAcknowledge) {
			decided[r.Field("continues", "alert")] = true
		}
		if covers[r.ID] {
			covered[r.Course()] = true
		}
	}
	return decided, covered
}

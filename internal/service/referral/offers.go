package referral

import (
	"encoding/json"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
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
	decided := map[string]bool{}
	for _, decision := range record.History(p.Timeline).Of(record.KindOrder, record.KindAcknowledge) {
		decided[decision.Field("continues", "alert")] = true
	}
	received := &Received{Text: clinic.Describe(r), Complete: cover.Complete, Offers: []Offer{}}
	for _, order := range cover.Orders {
		if !decided[order.Origin] {
			received.Offers = append(received.Offers, Offer{Origin: order.Origin, Text: order.OrderInWords(), Body: bodyOf(order.allowedFields())})
		}
	}
	return received
}

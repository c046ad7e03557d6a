package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
)

// An OpenOffer is one that staff have yet to decide about.
type OpenOffer struct {
	record.Offer
	Ending *record.Record // a stop or a refusal of its course that its sender had not seen, or nil
}

// undecided gives the open offers of the last stay. Where two senders offer one course, the later file counts. A course's first
// order is no longer offered once a site further on has ended it.
func (p person) undecided(list *drugs.List) (open []OpenOffer) {
	offers := record.Offers(p.stays.Last().Records.NewestCovers()...)
	if len(offers) == 0 {
		return nil
	}
	orders := list.Orders()
	decided, endings := p.decisions(), endingsOf(p.History, orders)
	for i, offer := range offers {
		offered, first := drugs.ReadOrder(offer.Order), offer.Origin == offer.Course
		covers := func(o drugs.Order) bool {
			imported := record.HasID(offer.Course, o.ID) && drugs.SameOrder(o.Prescription, offered) // from its sender's export
			return (o.Course() == offer.Course || imported) && (o.Open() || o.Completed) && (first || drugs.SameOrder(o.Prescription, offered))
		}
		continues := func(other record.Offer) bool { return other.Course == offer.Course && other.Origin != other.Course }
		repeats := func(other record.Offer) bool {
			return other.Origin == offer.Origin || other.Cover != offer.Cover && continues(other)
		}
		if decided[offer.Origin] || slices.ContainsFunc(orders, covers) || slices.ContainsFunc(offers[i+1:], repeats) || first && slices.ContainsFunc(offers, continues) {
			continue
		}
		ending := endings[offer.Course]
		if ending != nil && offer.Cover.SawElsewhere(ending.Identity()) {
			ending = nil
		}
		// A cover that was stored by 0.7.0 or earlier does not say what its sender had seen.
		if ending == nil || !first || ending.Origin() == "" || !offer.Cover.Get(record.FieldSaw).Exists() {
			open = append(open, OpenOffer{offer, ending})
		}
	}
	return open
}

// decisions gives the offers that staff have taken up or declined in this stay.
func (p person) decisions() map[string]bool {
	decided := map[string]bool{}
	for _, r := range p.History {
		if r == p.stays.Last().Arrival {
			clear(decided)
		}
		if r.Stands() && (r.Kind == record.KindOrder || r.Kind == record.KindAcknowledge) {
			decided[r.Field("continues", "alert")] = true
		}
	}
	return decided
}

// endingsOf gives the last record that has stopped or declined each course, at any site, and has not been withdrawn.
func endingsOf(timeline record.History, orders []drugs.Order) map[string]*record.Record {
	courses, withdrawn := map[event.ID]string{}, map[string]bool{}
	for _, o := range orders {
		courses[o.ID] = o.Course()
	}
	for _, r := range timeline.Of(record.KindReferred) {
		if r.IsWithdrawal() {
			withdrawn[r.Field(record.FieldEnds)] = true
		}
	}
	endings, offers := map[string]*record.Record{}, timeline.OffersByOrigin()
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

// offersToDecide gives a task for each offer, due from the moment that its file was taken in. Until then nothing else says
// that the patient needs the drug.
func offersToDecide(offers []OpenOffer) (all []tasks.Task) {
	for _, offer := range offers {
		all = append(all, tasks.Task{Kind: tasks.Offer, Due: offer.Cover.NoLaterThanStamp(offer.Cover.Written()), Text: drugs.DrugOf(offer.Order)})
	}
	return all
}

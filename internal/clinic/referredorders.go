package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// An ending is another site's stop, correction or refusal of an order.
type ending struct {
	*record.Record
	order drugs.Prescription
}

// sendersWord is what referrals have said of orders.
type sendersWord struct {
	list        *drugs.List
	byOrder     map[string]*record.Record // the last ending of each
	byCourse    map[string]*record.Record
	withdrawals map[string]*record.Record
	endings     []ending
	offers      []record.Offer // of the newest files
}

// ordersEndedBySender raises the orders that are open here, though a later referral has stopped, declined or changed them.
func ordersEndedBySender(in *record.Inbox, h record.History, list *drugs.List, withdrawals map[string]*record.Record) {
	if len(h.Of(record.KindReferred)) == 0 {
		return
	}
	word := readSendersWord(h)
	word.list, word.withdrawals, word.offers = list, withdrawals, record.Offers(h.NewestCovers()...)
	orders := map[event.ID]drugs.Order{}
	for _, o := range list.Orders() {
		orders[o.ID] = o
	}
	for _, r := range h.Of(record.KindOrder) {
		if o, known := orders[r.ID]; known && o.Open() {
			raiseEnded(in, r, word.against(o, r))
		}
	}
}

func readSendersWord(h record.History) sendersWord {
	word := sendersWord{byOrder: map[string]*record.Record{}, byCourse: map[string]*record.Record{}}
	orders := map[string]*record.Record{}
	for _, r := range h.Of(record.KindOrder, record.KindReferred) {
		if order := cmp.Or(r.Referred(), r); order.Kind == record.KindOrder {
			orders[r.Identity()] = order
		}
	}
	for _, r := range h.Of(record.KindReferred) {
		if ended := r.Field(record.FieldEnds); ended != "" {
			word.byOrder[ended], word.byCourse[r.Field(record.FieldCourse)] = r, r
			if order := orders[record.Original(ended)]; order != nil && !order.Stops() {
				word.endings = append(word.endings, ending{r, drugs.ReadOrder(order)})
			}
		}
	}
	return word
}

// against gives the record by which another site has ended or changed an open order, unknown to its author, or nil.
func (w sendersWord) against(o drugs.Order, r *record.Record) *record.Record {
	// A stop that was dated ahead is already the end of an order that continues its offer.
	cutsShort := func(stop *record.Record) bool { return stop != nil && (o.EndsAt == 0 || stop.At() < o.EndsAt) }
	if ending := w.byOrder[r.Field("continues")]; cutsShort(ending) {
		return ending
	}
	if stop := cmp.Or(w.byCourse[o.Course()], w.withdrawals[r.Field(record.FieldCourse)]); cutsShort(stop) && !r.GoesBy(stop) {
		return stop
	}
	var offered record.Offer
	for _, offer := range w.offers {
		if offer.Course != o.Course() {
			continue
		}
		// The course's first order is the oldest word on it, and changes nothing.
		later := offer.Origin != offer.Course && offer.Origin != r.Field("continues") && !r.GoesBy(offer.Cover)
		if offered = offer; later && !drugs.SameOrder(o.Prescription, drugs.ReadOrder(offer.Order)) {
			return offer.Cover
		}
	}
	// Staff at either site may have typed the order again, which ties it to no course.
	for _, e := range slices.Backward(record.Tail(w.endings, record.LeastReach)) {
		goesOn := offered.Cover != nil && e.Before(offered.Cover) && (!offered.PassedOn() || !drugs.SameOrder(e.order, o.Prescription))
		if !goesOn && cutsShort(e.Record) && e.order.Shape == o.Shape && w.list.SameDrug(e.order.Drug, o.Drug) && !r.GoesBy(e.Record) {
			return e.Record
		}
	}
	return nil
}

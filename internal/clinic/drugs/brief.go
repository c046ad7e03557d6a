package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Brief is what a ward's board says of a patient's drugs.
type Brief struct {
	// Due is the next dose of each order, soonest first. DueUnknown has those that may have been given already.
	Due        []Due `json:"due,omitempty"`
	DueUnknown []Due `json:"due_unknown,omitempty"`
	// Running has each infusion that is running, in words.
	Running      []string      `json:"running,omitempty"`
	UnfiledDoses []UnfiledDose `json:"unfiled_doses,omitempty"`
	// NoKnownAllergies says that somebody asked and found none, and that none has been recorded.
	NoKnownAllergies bool `json:"no_known_allergies,omitempty"`
}

// A Due is the next dose of one order.
type Due struct {
	Drug    string   `json:"drug"`
	At      int64    `json:"at"`
	Until   int64    `json:"until,omitempty"`   // the order's end, after which the dose is missed and no longer wanted
	Allergy string   `json:"allergy,omitempty"` // as in Order
	Why     string   `json:"why,omitempty"`     // as Order.UnknownWhy
	Ask     []string `json:"ask,omitempty"`     // as in Order

	// After is when the order was made, or last had a dose. It is not stored, and without it a dose is only doubted more.
	After int64 `json:"-"`
	// Undosed says that it has had none. That is not stored either.
	Undosed bool `json:"-"`
	// Unstamped is the date of that record, if it has no stamp.
	Unstamped int64 `json:"-" cbor:"unstamped,omitempty"`
	// Order and Slot name the dose, as the record that gives it would. They are not stored, and TakeDose then takes nothing.
	Order event.ID `json:"-"`
	Slot  int      `json:"-"`
}

// An UnfiledDose is a dose that staff must file before it is known what is due, with the orders to choose from.
type UnfiledDose struct {
	Choice
	Orders []Choice `json:"orders"`
}

// A Choice is a record in words.
type Choice struct {
	ID   event.ID      `json:"id"`
	Text phrase.Phrase `json:"text"`
}

// NoKnownAllergies reports whether somebody asked and found none, and no record says or may say otherwise.
func NoKnownAllergies(h record.History) (denied bool) {
	for _, r := range h.Of(record.KindAllergy, record.KindRegister) {
		for _, a := range Statements(r) {
			if denied = a.IsDenial(); !denied {
				return false
			}
		}
	}
	mayHideAllergy := func(r *record.Record) bool {
		return r.Missing && (r.Kind == record.KindAllergy || r.Kind == record.KindRegister)
	}
	return denied && !slices.ContainsFunc(h, mayHideAllergy)
}

// Brief sums up the list for a board.
func (l *List) Brief() Brief {
	b := Brief{NoKnownAllergies: NoKnownAllergies(l.chart.History)}
	for _, d := range l.dosesToSort() {
		unfiled := UnfiledDose{Choice: Choice{d.ID, DescribeDose(d.record) + " " + l.chart.Site.Attribution(d.record)}}
		for _, id := range d.CouldBe {
			unfiled.Orders = append(unfiled.Orders, Choice{id, l.byID[id].Text})
		}
		b.UnfiledDoses = append(b.UnfiledDoses, unfiled)
	}
	return b.WithOrders(l.Orders())
}

// WithOrders gives the brief with what is due and running taken from some orders.
func (b Brief) WithOrders(orders []Order) Brief {
	b.Due, b.DueUnknown, b.Running = nil, nil, nil
	for _, o := range orders {
		due := Due{Drug: o.Drug, At: cmp.Or(o.DueAt, o.ExpectedAt, o.StartsAt), Until: o.EndsAt, Allergy: o.Allergy, Why: o.UnknownWhy, Ask: o.Ask}
		last := o.lastCare()
		due.After, due.Undosed, due.Unstamped = last.at, !last.dosed, o.unstamped
		due.Order, due.Slot = o.ID, o.Due
		switch {
		case o.DueState == DueYes:
			b.Due = append(b.Due, due)
		case o.DueState == DueUnknown:
			b.DueUnknown = append(b.DueUnknown, due)
		case o.RunningSince != 0 && o.Open():
			b.Running = append(b.Running, words.Joined(" ", o.Drug, o.RunningRate))
		}
	}
	slices.SortStableFunc(b.Due, soonestFirst)
	slices.SortStableFunc(b.DueUnknown, soonestFirst)
	return b
}

func soonestFirst(a, b Due) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Drug, b.Drug)) }

// dosesToSort gives the latest unfiled dose of each order, since that one decides what is due.
func (l *List) dosesToSort() (doses []*dose) {
	for _, o := range l.orders {
		if last := record.Tail(o.unfiled, 1); len(last) > 0 && len(doses) < record.LeastReach && !slices.Contains(doses, last[0]) {
			doses = append(doses, last[0])
		}
	}
	return doses
}

// Doubted allows for what the holder of a stored brief may lack, so that no board is folded again when a server comes or goes.
func (b Brief) Doubted(d record.Doubt) Brief {
	b.DueUnknown = slices.Clone(b.DueUnknown)
	var plain []Due
	for _, due := range b.Due {
		why, hiding := unseenDose(d, care{at: due.After, dosed: !due.Undosed}, due.At)
		due.Why, due.Ask = why, whomToAsk(hiding)
		if record.InFuture(due.Unstamped, d.Now) || d.DueOnlyByLead(due.At) {
			due.Why, due.At = cmp.Or(due.Why, WhyClock), min(due.At, d.Now)
		}
		if due.Why == "" {
			plain = append(plain, due)
			continue
		}
		b.DueUnknown = append(b.DueUnknown, due)
	}
	slices.SortStableFunc(b.DueUnknown, soonestFirst)
	b.Due = plain
	return b
}

package clinic

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// An Outcome is what became of the patients, the orders and the blood on the charts that are folded together.
type Outcome struct {
	*Amendments
	// Patients has, under each key, only who the patient is, where they are, and whether they have left.
	Patients map[string]Summary
	// Stays has each patient's, under the key that they keep.
	Stays map[string][]StayOutcome
	// InDoubt has, under the same key, the allergies that are on another's chart and may be theirs.
	InDoubt map[string][]drugs.Allergy
	Units   map[string]*blood.Unit
	Orders  []drugs.Order // struck ones too, as they were written
	// MayHaveLapsed marks the open orders of a stay whose discharge is in dispute. While a patient may be back, it also marks
	// the orders that were written since they left, and filed in the stay that has ended.
	MayHaveLapsed map[event.ID]bool
	// CountsFor has the order of each dose that counts against one which it does not name.
	CountsFor map[event.ID]event.ID
}

// A StayOutcome is a stay, with its complaint and its place as they last were.
type StayOutcome struct {
	*stays.Stay
	Complaint string
	Place     stays.Place
}

func (s Site) stayOutcomes(chart *stays.Chart) (each []StayOutcome) {
	for i, place := range chart.Places(record.Site(s)) {
		each = append(each, StayOutcome{chart.Stays[i], identity.Complaint(chart, chart.Stays[i]), place})
	}
	return each
}

// Outcome folds an entity's chart and those that must be read with it.
func (s Site) Outcome(entity event.Entity) (Outcome, error) {
	a, f, err := s.amendments(entity)
	o := Outcome{Amendments: a}
	switch {
	case err != nil:
	case f != nil:
		o.addFamily(s, f)
	case record.TypeOf(entity) == record.UnitType:
		o.Units, err = s.Blood().Donation(entity.Key)
	}
	return o, err
}

func (o *Outcome) addFamily(s Site, f *family) {
	o.MayHaveLapsed = map[event.ID]bool{}
	o.CountsFor = map[event.ID]event.ID{}
	outlines := map[person]Summary{}
	for _, p := range f.people() {
		outlines[p], _ = s.outline(p)
		for _, r := range p.History {
			if r.Kind == record.KindOrder && r.Struck && r.Field("stop") == "" {
				o.Orders = append(o.Orders, drugs.Order{Prescription: drugs.ReadOrder(r)})
			}
		}
		list := p.drugList()
		o.Orders = append(o.Orders, list.Orders()...)
		unsettled := func(a record.Alert) bool {
			return a.Kind == record.AlertPlace || a.Kind == record.AlertStay && !a.Acknowledged
		}
		if p.stays.MayHaveEnded() && slices.ContainsFunc(outlines[p].Alerts, unsettled) {
			for _, order := range list.Orders() {
				o.MayHaveLapsed[order.ID] = order.Open()
			}
		}
		if end := p.stays.Last().Discharge; end != nil && len(outlines[p].ToSort) > 0 {
			for _, order := range list.Orders() {
				o.MayHaveLapsed[order.ID] = order.Lapsed && order.Time > end.At()
			}
		}
		maps.Copy(o.CountsFor, list.Filed())
	}
	o.Patients = map[string]Summary{}
	o.Stays = map[string][]StayOutcome{}
	o.InDoubt = map[string][]drugs.Allergy{}
	for _, entity := range f.Chains {
		o.Patients[entity.Key] = outlines[f.wearer(entity.Key)].under(entity.Key)
		if o.Patients[entity.Key].MergedInto == "" {
			o.Stays[entity.Key] = s.stayOutcomes(f.wearer(entity.Key).stays)
			o.InDoubt[entity.Key] = f.wearer(entity.Key).allergiesInDoubt()
		}
	}
}

package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// A Patient is a whole chart. Its lists are in history order and leave out what is struck; Timeline leaves out nothing.
type Patient struct {
	Summary
	Orders       []drugs.Order    `json:"orders"`
	Doses        []drugs.Dose     `json:"doses"`
	Vitals       *record.Record   `json:"vitals,omitempty"` // the set that was taken last
	Signs        []Sign           `json:"signs"`            // the latest of each sign, whichever set it is in
	Surgeries    []*record.Record `json:"surgeries"`
	Transfusions []*record.Record `json:"transfusions"`
	Timeline     []*record.Record `json:"timeline,omitzero"`
	// ReportItems is what the latest stay's registrations have ticked for the daily report.
	ReportItems []string `json:"report_items,omitempty"`
	// LastStay has the records of the latest stay. The signs, operations and transfusions are only that stay's.
	LastStay *stays.Stay `json:"-"`
	// VitalsInOrder are that stay's sets of vital signs, in order of care.
	VitalsInOrder record.History `json:"-"`
	// FluidsInDoubt are the records of fluids that may be in the wrong stay.
	FluidsInDoubt record.History `json:"-"`
	// Offers are the referred orders that nobody here has decided about.
	Offers []OpenOffer `json:"-"`
	// Courses are the doses that were given, by drug.
	Courses []drugs.Course `json:"-"`
}

// Patient folds a patient's chart, with the charts merged into it and the conflicts of the blood units it names.
func (s Site) Patient(key string) (*Patient, error) {
	who, err := s.person(key)
	if err != nil {
		return nil, err
	}
	list := who.drugList()
	summary, err := s.summariseWith(key, who, list)
	if err != nil {
		return nil, err
	}
	p := &Patient{
		Summary:      summary,
		Orders:       list.Orders(),
		Doses:        list.Doses(),
		Courses:      list.Courses(),
		Surgeries:    s.Describe(slices.DeleteFunc(operations(who.History), func(r *record.Record) bool { return !who.stays.InLast(r) })),
		Transfusions: s.Describe(who.stays.Last().Records.Of(record.KindTransfusion)),
		LastStay:     who.stays.Last(),
		Timeline:     who.History,
		ReportItems:  stays.TickTexts(who.stays.Last().Ticked()),
	}
	vitals := who.vitals()
	p.VitalsInOrder = vitals
	p.FluidsInDoubt = who.stays.FluidsInDoubt()
	p.Offers = who.undecided(list)
	p.Signs = signs(vitals)
	if len(vitals) > 0 {
		p.Vitals = s.Describe(vitals[len(vitals)-1:])[0]
	}
	return p, nil
}

// operations gives the surgery notes that stand, without the addenda to any that does not.
func operations(h record.History) record.History {
	gone := map[event.ID]bool{}
	for _, r := range h {
		if r.Kind == record.KindSurgery && (r.Struck || gone[r.Ref("addendum_to")]) {
			gone[r.ID] = true
		}
	}
	return slices.DeleteFunc(h.Of(record.KindSurgery), func(r *record.Record) bool { return gone[r.ID] || gone[r.Ref("addendum_to")] })
}

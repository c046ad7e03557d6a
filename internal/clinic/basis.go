package clinic

import (
	"slices"

	"lifeboat/internal/event"
)

// RelatedKinds groups the kinds whose records can raise an alert if one is written without another.
var RelatedKinds = [][]string{
	{KindTriage, KindMove, KindDischarge, KindRegister, KindMerge},
	{KindAllergy, KindOrder, KindDose, KindAcknowledge},
	custodyKinds,
}

// weighedAgainst gives, for each kind of write on a patient, the records that raise an alert if its author had not
// seen them.
var weighedAgainst = map[string]func(witness, person) history{
	KindTriage:      func(w witness, p person) history { return w.unreplaced(p.triages()) },
	KindMove:        places,
	KindDischarge:   places,
	KindRegister:    func(w witness, p person) history { return append(places(w, p), w.unreplaced(p.groupings())...) },
	KindOrder:       drugs,
	KindDose:        drugs,
	KindAcknowledge: func(w witness, p person) history { return w.late(p.history).of(KindDose) },
}

func places(w witness, p person) history { return w.unreplaced(p.changesOfPlace()) }

func drugs(_ witness, p person) history { return append(p.of(KindDose), p.of(KindAllergy)...) }

// Basis gives the records that a new write replaces or is weighed against. Whoever shows a chart to staff puts it in
// their writes, so that those settle a dispute of any age, and none that was not shown.
func (s Site) Basis(w event.Write) (basis event.Basis, err error) {
	var records history // the most important last
	for _, entity := range w.Entities {
		switch pick := weighedAgainst[w.Kind]; {
		case entity.Type == PatientType && pick != nil:
			p, err := s.person(entity.Key)
			if err != nil {
				return basis, err
			}
			merges := p.of(KindMerge)
			records = slices.Concat(records, pick(witness{merges}, p), merges)
			for _, key := range p.keys {
				basis.Charts = append(basis.Charts, event.Entity{Type: PatientType, Key: key})
			}
		case entity.Type == UnitType && slices.Contains(custodyKinds, w.Kind):
			h, err := s.read(entity)
			if err != nil {
				return basis, err
			}
			records = append(records, witness{}.unreplaced(h.of(custodyKinds...))...)
		}
	}
	for _, r := range slices.Backward(records) {
		if r.Position.Seq != 0 {
			basis.Entries = append(basis.Entries, r.Position)
		}
	}
	return basis, nil
}

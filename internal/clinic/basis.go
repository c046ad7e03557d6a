package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// RelatedKinds groups the kinds whose records can raise an alert if one is written without another.
var RelatedKinds = [][]string{
	{KindTriage, KindMove, KindDischarge, KindRegister, KindMerge, KindSplit},
	{KindAllergy, KindOrder, KindDose, KindAcknowledge},
	custodyKinds,
}

// TyingKinds are those that put any write in doubt whose author had not seen them, or had seen one and not its undoing.
var TyingKinds = []string{KindMerge, KindSplit, KindCorrection}

// weighedAgainst gives, for each kind of write on a patient, the records that raise an alert if its author had not
// seen them.
var weighedAgainst = map[string]func(knowledge, person) history{
	KindTriage:      func(k knowledge, p person) history { return k.unreplaced(p.triages()) },
	KindMove:        places,
	KindDischarge:   places,
	KindRegister:    func(k knowledge, p person) history { return append(p.of(KindRegister), places(k, p)...) },
	KindSplit:       divided,
	KindOrder:       drugs,
	KindAllergy:     drugs,
	KindDose:        drugs,
	KindAcknowledge: func(k knowledge, p person) history { return k.late(p.history).of(KindDose) },
}

func places(k knowledge, p person) history {
	w := p.passage()
	return slices.Concat(w.rearrivals.arrivals(), k.unreplaced(w.changes), w.doubtful)
}

func drugs(_ knowledge, p person) history {
	return slices.Concat(p.of(KindDose), p.drugChart().open(), p.of(KindAllergy))
}

// divided gives all of a chart, since a split doubts whatever it had not seen. What would do most harm in doubt comes last.
func divided(_ knowledge, p person) history {
	others := slices.DeleteFunc(slices.Clone(p.history), func(r *Record) bool { return Observation(r.Kind) })
	records := slices.Concat(p.history, others, p.of(KindRegister, KindAllergy))
	for _, d := range p.doubts() {
		if d.holder.survivor == p.survivor {
			records = append(records, d.records...)
		}
	}
	return records
}

// ownChains are those that a patient's care was written on. Their family may have other people's too.
func (p person) ownChains() []event.Entity {
	written := map[string]bool{}
	for _, r := range p.history {
		if r.movable() {
			written[r.writtenKey(PatientType)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(p.family.chains), func(chain event.Entity) bool { return !written[chain.Key] })
}

// Basis gives the records that a new write replaces or is weighed against. Whoever shows a chart to staff puts it in
// their writes, so that those settle a dispute of any age, and none that was not shown.
func (s Site) Basis(w event.Write) (basis event.Basis, err error) {
	var records history // the most important last
	kind := KindOf(w.Kind)
	for i, entity := range w.Entities {
		switch pick := weighedAgainst[kind]; {
		case TypeOf(entity) == PatientType:
			p, err := s.person(entity.Key)
			if err != nil {
				return basis, err
			}
			switch {
			case pick == nil || kind == KindSplit && i > 0:
			case kind == KindSplit:
				records = append(records, pick(p.knowledge(), p)...)
				basis.Charts = p.ownChains()
			default:
				records = append(records, pick(p.knowledge(), p)...)
				basis.Charts = append(basis.Charts, p.family.chains...)
			}
			records = append(records, p.of(KindMerge, KindSplit)...) // any write is doubted that had not seen those
		case TypeOf(entity) == UnitType && slices.Contains(custodyKinds, kind):
			d, err := s.donation(entity.Key)
			if err != nil {
				return basis, err
			}
			if kind == KindBloodReceive { // the form asks whether this is one of those
				for _, other := range head(d, leastReach) {
					records = append(records, head(other.own.of(KindBloodReceive), 1)...)
				}
			}
			h := d.holding(entity.Key).chains.together()
			records = slices.Concat(records, standingReceipts(h), knowledge{}.unreplaced(h.of(custodyKinds...)))
		}
	}
	for _, r := range slices.Backward(records) {
		if r.Position.Seq != 0 {
			basis.Entries = append(basis.Entries, r.Position)
		}
	}
	return basis, nil
}

package clinic

import (
	"math"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// RelatedKinds groups the kinds whose records can raise an alert if one is written without another.
var RelatedKinds = [][]string{
	{record.KindTriage, record.KindMove, record.KindDischarge, record.KindRegister, record.KindMerge, record.KindSplit, record.KindFiling},
	{record.KindAllergy, record.KindOrder, record.KindDose, record.KindAcknowledge},
	record.CustodyKinds,
}

// TyingKinds are those that put any write in doubt whose author had not seen them, or had seen one and not its undoing.
var TyingKinds = []string{record.KindMerge, record.KindSplit, record.KindCorrection}

// weighedAgainst gives, for each kind of write on a patient, the records that raise an alert if its author had not
// seen them.
var weighedAgainst = map[string]func(record.Knowledge, person) record.History{
	record.KindTriage:    func(k record.Knowledge, p person) record.History { return k.Unreplaced(p.stays.Triages()) },
	record.KindMove:      places,
	record.KindDischarge: places,
	record.KindRegister: func(k record.Knowledge, p person) record.History {
		return append(p.Of(record.KindRegister), places(k, p)...)
	},
	record.KindFiling:  places,
	record.KindVitals:  latestSets,
	record.KindSplit:   divided,
	record.KindOrder:   drugRecords,
	record.KindAllergy: drugRecords,
	record.KindDose:    drugRecords,
	record.KindAcknowledge: func(k record.Knowledge, p person) record.History {
		late, _ := lateRecords(k, nil, p.History, p.drugList()) // with no holdings it gives all that may be late
		return late.Of(record.KindDose)
	},
}

func places(_ record.Knowledge, p person) record.History { return p.stays.Basis() }

// latestSets gives the unstamped vital signs that the chart shows. Only an edge can put a new set after those, if a clock is wrong.
func latestSets(_ record.Knowledge, p person) record.History {
	vitals := p.vitals()
	shown := signs(vitals)
	return slices.DeleteFunc(vitals, func(r *record.Record) bool {
		return r.Position.Seq != 0 || !slices.ContainsFunc(shown, func(s Sign) bool { return s.Record == r.ID })
	})
}

func drugRecords(_ record.Knowledge, p person) record.History {
	return slices.Concat(p.Of(record.KindDose), p.drugList().OpenOrders(), p.Of(record.KindAllergy))
}

// divided gives all of a chart, since a split doubts whatever it had not seen. What would do most harm in doubt comes last.
func divided(_ record.Knowledge, p person) record.History {
	others := slices.DeleteFunc(slices.Clone(p.History), func(r *record.Record) bool { return record.Observation(r.Kind) })
	records := slices.Concat(p.History, others, p.Of(record.KindRegister, record.KindAllergy))
	own, _ := p.InDoubt()
	return append(records, own...)
}

// replacedKinds gives the kinds that each kind of write takes the place of. Records of other kinds only accumulate.
var replacedKinds = map[string][]string{
	record.KindTriage:    {record.KindTriage},
	record.KindMove:      {record.KindMove},
	record.KindDischarge: {record.KindMove},
}

// supersededBy picks those, the latest first, from the records that a write is weighed against.
func supersededBy(kind string, weighed record.History) (ids []event.ID) {
	for _, r := range slices.Backward(weighed) {
		if slices.Contains(replacedKinds[kind], r.Kind) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// chainsReadFor gives the chains that a draft is weighed against. For a split they are only those that the patient's own
// care was written on, since the family may have other people's too.
func (p person) chainsReadFor(draft *record.Record) []event.Entity {
	if draft.Kind != record.KindSplit {
		return p.family.Chains
	}
	written := map[string]bool{}
	for _, r := range p.History {
		if r.Movable() {
			written[r.WrittenKey(record.PatientType)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(p.family.Chains), func(chain event.Entity) bool { return !written[chain.Key] })
}

// Basis gives the records that a new write replaces or is weighed against: the stamped ones by position, and the rest by id.
// Whoever shows a chart to staff puts it in their writes, so that those settle a dispute of any age, and none that was not shown.
func (s Site) Basis(w event.Write) (basis event.Basis, err error) {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Time: math.MaxInt64, Kind: w.Kind, Entities: w.Entities, Body: w.Body}})
	draft.Zone = s.Zone
	var weighed, named, latest, referred record.History // the most important last
	for i, entity := range w.Entities {
		var always, chart record.History
		switch {
		case record.TypeOf(entity) == record.PatientType:
			p, err := s.person(entity.Key)
			if err != nil {
				return basis, err
			}
			if pick := weighedAgainst[draft.Kind]; pick != nil && (draft.Kind != record.KindSplit || i == 0) {
				records := pick(p.Knowledge, p)
				weighed = append(weighed, records...)
				named = append(named, p.toName(draft, records)...)
				basis.Superseded = append(basis.Superseded, supersededBy(draft.Kind, records)...)
				basis.Charts = append(basis.Charts, p.chainsReadFor(draft)...)
			}
			chart = p.family.All
			always = p.ties() // any write is doubted that had not seen those
			if discharge := p.stays.LastDischarge(); discharge != nil {
				always = append(always, discharge)
			}
		case record.TypeOf(entity) == record.UnitType && slices.Contains(record.CustodyKinds, draft.Kind):
			if always, err = s.Blood().Basis(entity.Key, draft.Kind); err != nil {
				return basis, err
			}
		}
		if record.TypeOf(entity) != record.PatientType {
			chains := record.Chains{}
			if _, err := record.Site(s).ReadKin(chains, entity); err != nil {
				return basis, err
			}
			chart = chains.Together()
		}
		latest, referred = append(latest, latestUnstamped(chart)...), append(referred, referredTo(draft, chart)...)
		weighed, named = append(weighed, always...), append(named, always...)
	}
	for _, r := range slices.Backward(weighed) {
		if r.Position.Seq != 0 {
			basis.Entries = append(basis.Entries, r.Position)
		}
	}
	for _, r := range slices.Backward(slices.Concat(named, latest, referred)) {
		if r.Position.Seq == 0 && !slices.Contains(basis.Unstamped, r.ID) {
			basis.Unstamped = append(basis.Unstamped, r.ID)
		}
	}
	for _, r := range slices.Backward(latest) {
		basis.Latest = append(basis.Latest, r.ID)
	}
	return basis, nil
}

// toName gives the records that a draft has edges to if they are unstamped, given those that it is weighed against.
// A span of positions covers a whole chart for nothing, but each id costs bytes and only event.MaxEdges fit.
func (p person) toName(draft *record.Record, weighed record.History) record.History {
	if len(p.History) == 0 || p.Last().Position.Seq != 0 {
		return nil
	}
	switch draft.Kind {
	case record.KindOrder, record.KindDose, record.KindAllergy:
		return p.drugList().BearingOn(draft)
	case record.KindDischarge: // care that it had not seen may be a return
		care := p.stays.Last().Records
		return slices.Concat(care.Of(stays.Kinds...), lastOfEachBoot(care), weighed)
	}
	return weighed
}

// lastOfEachBoot gives the records that stand for all of some. A board has only the urgent ones while there is no server,
// so it could not follow edges that lead through the others.
func lastOfEachBoot(h record.History) record.History {
	last := map[event.ID]uint32{}
	for _, r := range h {
		last[r.ID.OfBoot()] = max(last[r.ID.OfBoot()], r.ID.Counter)
	}
	return slices.DeleteFunc(slices.Clone(h), func(r *record.Record) bool { return r.ID.Counter < last[r.ID.OfBoot()] })
}

// ties gives the merges and splits that stand, and the corrections that have undone others.
func (p person) ties() record.History {
	undone := map[event.ID]bool{}
	for _, r := range p.History {
		if r.Struck && (r.Kind == record.KindMerge || r.Kind == record.KindSplit) {
			undone[r.ID] = true
		}
	}
	undoing := slices.DeleteFunc(p.family.All.Of(record.KindCorrection), func(r *record.Record) bool { return !undone[r.Ref("target")] })
	return append(undoing, p.Of(record.KindMerge, record.KindSplit)...)
}

package workload

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A unit of blood is received and handed over, and then transfused, returned or discarded.
type unit struct {
	event.Entity
	out bool
}

// blood takes one unit a step further. A transfusion goes to p, and names both entities.
func (s *site) blood(p *patient) event.Write {
	i := s.random.IntN(1 + len(s.staff)/4) // the size of the blood bank
	if i >= len(s.units) {
		return s.receiveUnit()
	}
	u := s.units[i]
	w := event.Write{Entities: []event.Entity{u.Entity}}
	u.out = !u.out
	switch fate := s.random.IntN(20); {
	case u.out:
		w.Kind = "blood_handover"
		s.body.text("to", pick(s.random, s.staff))
		return w
	case fate < 2:
		w.Kind = "blood_return"
		s.body.choose("holder")
		return w
	case fate < 3:
		w.Kind = "blood_discard"
		s.body.prose("reason", "spoiled", 1)
	default:
		w.Kind = "transfusion"
		w.Entities = []event.Entity{p.Entity, u.Entity}
		s.body.number("volume_ml", float64(220+5*s.random.IntN(50)))
		s.body.flag("emergency", s.random.IntN(10) == 0)
		s.body.sometimes(0.5, "observation")
	}
	s.units = slices.Delete(s.units, i, i+1)
	return w
}

func (s *site) receiveUnit() event.Write {
	u := &unit{Entity: event.Entity{Type: "blood_unit", Key: s.body.phrase("unit")}}
	s.units = append(s.units, u)
	s.body.choose("group")
	s.body.choose("product")
	s.body.time("expires", float64(86400*(3+s.random.IntN(32))))
	s.body.choose("holder")
	return event.Write{Entities: []event.Entity{u.Entity}, Kind: "blood_receive"}
}

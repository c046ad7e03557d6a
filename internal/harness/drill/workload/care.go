package workload

import (
	"math"
	"slices"
)

// routine is the care between triage and discharge. Each function fills in the body and returns the kind.
var routine = []struct {
	share float64
	write func(*site, *patient) string
}{
	{0.28, (*site).vitals},
	{0.44, (*site).note},
	{0.21, (*site).dose},
	{0.04, (*site).order},
	{0.012, (*site).triage},
	{0.010, (*site).move},
	{0.006, (*site).surgery},
	{0.002, (*site).allergy},
}

// signs wander by about a step at each reading, and drift back towards the usual.
var signs = [...]struct {
	name                   string
	usual, step, low, high float64
}{
	{"pulse", 94, 9, 35, 190},
	{"systolic", 116, 10, 55, 220},
	{"diastolic", 71, 7, 30, 130},
	{"resp", 20, 2.5, 6, 50},
	{"spo2", 95, 2, 70, 100},
	{"temp", 37.4, 0.4, 33, 41.5},
	{"gcs", 15, 0.8, 3, 15},
	{"pain", 4, 1.5, 0, 10},
}

type drug struct{ name, dose, route string }

func (s *site) care(p *patient) string {
	x := s.random.Float64()
	for _, r := range routine {
		x -= r.share
		if x < 0 {
			return r.write(s, p)
		}
	}
	return s.vitals(p)
}

func (s *site) register(p *patient) string {
	if s.random.IntN(8) == 0 {
		s.body.choose("alias")
	} else {
		s.body.choose("name")
	}
	s.body.choose("sex")
	s.body.number("age", float64(1+s.random.IntN(45)+s.random.IntN(40)))
	s.body.text("blood_group", s.body.phrase("group"))
	s.body.text("ward", WardName(p.ward))
	s.body.number("bed", float64(p.bed))
	s.body.prose("complaint", "injury", 1+s.random.IntN(2))
	return "register"
}

func (s *site) triage(*patient) string {
	s.body.text("scheme", "START")
	s.body.choose("category")
	s.body.prose("note", "observation", 1+s.random.IntN(2))
	return "triage"
}

func (s *site) vitals(p *patient) string {
	for i, sign := range signs {
		v := p.signs[i] + 0.1*(sign.usual-p.signs[i]) + sign.step*s.random.NormFloat64()
		p.signs[i] = min(max(v, sign.low), sign.high)
		switch {
		case i > 0 && s.random.IntN(5) == 0: // not taken
		case sign.name == "temp":
			s.body.number(sign.name, math.Round(p.signs[i]*10)/10)
		default:
			s.body.number(sign.name, math.Round(p.signs[i]))
		}
	}
	s.body.sometimes(0.4, "observation")
	return "vitals"
}

func (s *site) note(*patient) string {
	s.body.prose("text", "sentence", 1+int(s.random.ExpFloat64()*3.75))
	return "note"
}

func (s *site) order(p *patient) string {
	name := s.body.phrase("drug")
	d := drug{name: name, dose: s.body.phrase(name + " dose"), route: s.body.phrase("route")}
	p.drugs = append(p.drugs, d)
	if len(p.drugs) > 5 {
		p.drugs = slices.Delete(p.drugs, 0, 1)
	}
	s.nameDrug(d)
	s.body.number("every_h", pick(s.random, []float64{2, 4, 6, 6, 8, 8, 12, 24}))
	s.body.sometimes(0.5, "plan")
	return "drug_order"
}

func (s *site) dose(p *patient) string {
	if len(p.drugs) == 0 {
		return s.order(p)
	}
	s.nameDrug(pick(s.random, p.drugs))
	given := s.random.IntN(14) > 0
	s.body.flag("given", given)
	if !given {
		s.body.prose("reason", "withheld", 1)
	}
	s.body.time("at", -s.random.ExpFloat64()*240)
	s.body.choose("lot")
	s.body.sometimes(0.3, "response")
	return "drug_dose"
}

func (s *site) nameDrug(d drug) {
	s.body.text("drug", d.name)
	s.body.text("dose", d.dose)
	s.body.text("route", d.route)
}

func (s *site) move(p *patient) string {
	s.body.text("ward", WardName(p.ward))
	s.body.number("bed", float64(1+s.random.IntN(len(s.need))))
	s.body.sometimes(0.4, "plan")
	return "move"
}

func (s *site) surgery(*patient) string {
	s.body.choose("procedure")
	s.body.prose("indication", "injury", 1)
	s.body.choose("side")
	s.body.text("team", pick(s.random, s.staff)+", "+pick(s.random, s.staff))
	s.body.choose("anaesthesia")
	s.body.time("start", -3600-7200*s.random.Float64())
	s.body.time("end", -1800*s.random.Float64())
	s.body.prose("findings", "operative", 3+s.random.IntN(7))
	s.body.number("blood_loss_ml", float64(50*s.random.IntN(30)))
	s.body.number("packs_left", float64(s.random.IntN(3)*s.random.IntN(3)))
	return "surgery"
}

func (s *site) allergy(*patient) string {
	s.body.choose("substance")
	s.body.choose("reaction")
	s.body.choose("severity")
	return "allergy"
}

func (s *site) discharge() string {
	s.body.choose("outcome")
	s.body.prose("note", "plan", 1+s.random.IntN(4))
	return "discharge"
}

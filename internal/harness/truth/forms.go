package truth

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"testing/synctest"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// A write is what a form hands to the app, or an outside system to the API.
type write struct {
	event.Entity
	Also []event.Entity `json:"also,omitempty"`
	Kind string         `json:"kind"`
	Body fields         `json:"body"`
}

type fields = map[string]any

func patient(band string) event.Entity { return event.Entity{Type: "patient", Key: band} }

func unit(label string) event.Entity { return event.Entity{Type: "blood_unit", Key: label} }

// people are the details of a story's first and second patient.
var people = []struct{ name, sex, age string }{{"Patient One", "female", "34"}, {"Casualty Two", "male", "61"}}

// filledIn is an act as the app's forms write it, before anything is taken from the screen.
func (p *playing) filledIn(a Act) write {
	w := write{Entity: patient(cmp.Or(a.Astray, a.Band)), Kind: string(a.Verb)}
	switch a.Verb {
	case Register:
		who := people[a.Person-1]
		w.Body = fields{"admit": true, "name": who.name, "sex": who.sex, "age": who.age, "ward": a.Ward, "bed": a.Bed, "report_items": []string{"8"}}
		w.Body["blood_group"] = patientsGroup
	case Triage:
		w.Body = fields{"scheme": "START", "category": a.What}
	case Move:
		w.Body = fields{"ward": a.Ward, "bed": a.Bed}
	case Discharge:
		w.Body = fields{"outcome": a.What}
	case Allergy:
		w.Body = fields{"substance": a.What}
	case Vitals:
		w.Body = fields{"pulse": 80, "spo2": 98}
		if a.What == shocked {
			w.Body["spo2"] = 80
		}
	case Tourniquet:
		w.Kind, w.Body = "task", fields{"task": "tourniquet", "text": "left thigh"}
	case Release:
		w.Kind, w.Body = "task", fields{"task": "tourniquet", "done": p.ids[a.Of]}
	case Drink:
		w.Body = fields{"oral_ml": drinkML}
	case SplitOff:
		w.Also, w.Body = []event.Entity{patient(a.What)}, fields{"into": a.What, "records": []event.ID{p.ids[a.Of]}}
	case Note:
		w.Body = fields{"text": "The family has been told."}
	case Order:
		w.Kind, w.Body = "drug_order", orderFields(a)
	case Stop:
		w.Kind, w.Body = "drug_order", fields{"drug": a.What, "stop": p.ids[a.Of]}
	case Dose:
		w.Kind, w.Body = "drug_dose", doseFields(a)
	case Receive:
		w.Entity, w.Body = unit(a.Unit), fields{"group": a.What, "product": "red_cells", "expires": a.Expires.Time().UnixMilli()}
	case HandOver:
		w.Entity, w.Body = unit(a.Unit), fields{"to": "the ward"}
	case Discard:
		w.Entity, w.Body = unit(a.Unit), fields{"reason": "contaminated"}
	case Transfuse:
		w.Also, w.Body = []event.Entity{unit(a.Unit)}, fields{"volume_ml": transfusionML}
	case Merge:
		w.Also, w.Body = []event.Entity{patient(a.What)}, fields{"into": a.What}
	case Correct:
		w = p.written[a.Of]
		w.Kind, w.Body = "correction", fields{"target": p.ids[a.Of], "reason": "a mistake"}
	}
	if a.Typed != a.Done && a.Verb != Merge && a.Verb != Correct {
		w.Body["at"] = a.Done.Time().UnixMilli()
	}
	return w
}

func orderFields(a Act) fields {
	body := fields{"drug": a.What, "dose": drugs[a.What].amount, "route": drugs[a.What].route}
	switch a.Shape {
	case Scheduled:
		body["every_h"] = a.EveryH
	case AsNeeded:
		body["shape"], body["min_every_h"] = a.Shape, a.EveryH
	case Infusion:
		body["shape"], body["rate"] = a.Shape, "10 ml/h"
	}
	return body
}

func doseFields(a Act) fields {
	d := drugs[a.What]
	body := fields{"drug": a.What, "dose": d.amount, "route": d.route, "given": !a.Withheld}
	if a.Loose {
		body["dose"], body["route"] = d.otherAmount, d.otherRoute
	}
	if a.Withheld {
		body["reason"] = "fasting"
	}
	return body
}

// record has an act typed, unless it must wait: for a server, or for its author to be shown the record that it names.
func (g *game) record(p *playing, a Act) (done bool) {
	if _, known := p.ids[a.Of]; a.Of != 0 && !known {
		return false
	}
	w := p.filledIn(a)
	d := g.devices[a.By]
	switch {
	case a.By == Outside && g.api == nil:
		return false
	case a.By == Outside && a.Verb == Dose && !a.Loose:
		w.Body["order"] = p.ids[a.Of]
	case a.By != Outside && a.Band != "" && !g.fromScreen(p, a, &w):
		return false
	}
	if g.Respelt {
		w = respelt(w)
	}
	line := json.RawMessage(g.fault.apply("write", must(json.Marshal(w))))
	var id event.ID
	if a.By == Outside {
		check(g.host.do(func(s *server.Server) {
			id = must(s.Submit(fmt.Sprint(p.Seed, "/", a.N), must(event.ParseWrite(line))))
		}))
	} else {
		d.call("check", fields{"write": line, "now": g.now().Wall})
		check(json.Unmarshal(d.call("write", line), &id))
		p.mistimed = p.mistimed || d.jumped
	}
	synctest.Wait()
	g.logf("%-3s writes %s as %s", a.By, line, id)
	p.ids[a.N] = id
	p.written[a.N] = w
	p.recorded = append(p.recorded, a)
	return true
}

// careVerbs are those whose forms ask about a discharged patient's stay.
var careVerbs = []Verb{Triage, Move, Vitals, Order, Dose, Transfuse, Tourniquet, Drink, Discharge}

// fromScreen opens the chart, and completes a write as its form would. Staff record it whatever the form warns of.
func (g *game) fromScreen(p *playing, a Act, w *write) (possible bool) {
	c := g.open(a.By, cmp.Or(a.Astray, a.Band))
	shown := p.among(c)
	order := slices.IndexFunc(c.Orders, func(o shownOrder) bool { return o.ID == p.ids[a.Of] })
	switch a.Verb {
	case Correct, SplitOff:
		return slices.ContainsFunc(shown, func(target Act) bool { return target.N == a.Of })
	case Merge:
		kept := g.open(a.By, a.What)
		return len(c.Timeline) > 0 && len(kept.Timeline) > 0 && c.survivor() != kept.survivor()
	case Stop:
		if order < 0 {
			return false
		}
	case Dose:
		if order >= 0 && !a.Loose { // Give, beside the order
			w.Body["order"], w.Body["due"] = c.Orders[order].ID, c.Orders[order].Due
		}
	}
	if c.Discharged != "" && c.Discharged != "died" && slices.Contains(careVerbs, a.Verb) { // the form asks which stay this is
		w.Body["stay"] = c.Stay
		if !slices.ContainsFunc(shown, func(other Act) bool { return other.Verb == Discharge && other.Stay >= a.Stay }) {
			w.Body["stay"] = "new"
		}
	}
	return true
}

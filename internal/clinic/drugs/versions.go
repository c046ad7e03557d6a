package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// replaceVersions stops each FHIR order that has been sent again, which is FHIR's only way to change or stop one.
// Two systems may use the same id, so the versions must be of one drug too.
func (l *List) replaceVersions() {
	latest := map[[2]string]*order{}
	for _, o := range l.orders {
		resource := [2]string{o.record.Field("id"), o.drugKey}
		if resource[0] == "" || o.record.Field("resourceType") != "MedicationRequest" {
			continue
		}
		if earlier := latest[resource]; earlier != nil {
			earlier.Stopped, earlier.stop, earlier.stoppedAt = true, o.record, o.record.Written()
			o.lastVersion = earlier.record
		}
		latest[resource] = o
	}
}

// Versions gives the last two of each FHIR order that has been sent again. No other order replaces one by coming after it.
func (l *List) Versions() (pairs []record.History) {
	for _, o := range l.orders {
		if o.lastVersion != nil && o.stop == nil {
			pairs = append(pairs, record.History{o.lastVersion, o.record})
		}
	}
	return pairs
}

// readVersions gives each FHIR dose the versions that it replaced, and takes from them whatever it leaves out.
func (l *List) readVersions() {
	replaced := map[*record.Record]record.History{}
	for _, versions := range l.chart.History.DoseVersions() {
		replaced[versions.Last()] = versions[:len(versions)-1]
	}
	for _, d := range l.doses {
		d.replaced = replaced[d.record]
		untimed := d.record.Untimed()
		for _, r := range slices.Backward(d.replaced) {
			old := ReadDose(r)
			d.Drug, d.Dose.Dose, d.Route = cmp.Or(d.Drug, old.Drug), cmp.Or(d.Dose.Dose, old.Dose), cmp.Or(d.Route, old.Route)
			d.Rate, d.Order = cmp.Or(d.Rate, old.Rate), cmp.Or(d.Order, old.Order)
			d.named = d.named || d.Order != event.ID{}
			if untimed && !r.Untimed() {
				d.At, untimed = old.At, false
			}
		}
	}
}

// withReplaced gives an infusion's doses with the versions that they replaced, since each was a step of it.
func withReplaced(doses []*dose) (steps []*dose) {
	for _, d := range doses {
		for _, r := range d.replaced {
			if old := newDose(r); d.Given && !r.NotDone() {
				old.name, old.order, old.Order, old.named = d.name, d.order, d.Order, d.named
				steps = append(steps, old)
			}
		}
		steps = append(steps, d)
	}
	slices.SortStableFunc(steps, byGiving)
	return steps
}

// raiseSharedIDs raises the last two doses under each FHIR id, which differ too much to be taken for one. Both count until
// staff correct one, since a dose that was really given must not fall due again.
func (l *List) raiseSharedIDs(in *record.Inbox) {
	infused := map[*record.Record]bool{}
	for _, d := range l.doses {
		if d.Rate != "" || d.order != nil && d.order.Shape == Infusion {
			infused[d.record] = true
		}
	}
	latest, raised := map[string]*record.Record{}, map[string]bool{}
	for _, r := range slices.Backward(l.chart.History.Of(record.KindDose)) {
		id := r.AdministrationID()
		switch later := latest[id]; {
		case id == "":
			continue
		case later == nil || r.NotDone():
		case later.NotDone():
			in.Raise(record.AlertDose, phrase.Say("alert.retracted"), record.History{r, later}, l.chart.Describe)
		case !raised[id] && (!infused[r] || !infused[later]): // one infusion has many steps
			raised[id] = true
			in.Raise(record.AlertRepeat, phrase.Say("alert.sharedID"), record.History{r, later}, l.chart.Describe)
		}
		latest[id] = r
	}
}

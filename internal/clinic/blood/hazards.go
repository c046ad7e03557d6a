package blood

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Review holds each of a patient's transfusions against the charts of its units, and raises the hazards that they show.
// Whoever gave the blood may have had no warning, since a receipt, a discard or the patient's group can arrive later.
// It gives the units that open alerts rest on.
//
// A correction that names only a transfusion's units strikes it on the patient's chart too. One that names only the patient
// leaves the unit used, which is the safe side, and raises an alert until the unit is corrected as well.
func Review(in *record.Inbox, k record.Knowledge, chart record.History, wristbands []string) (alerting []event.Entity, _ error) {
	transfusions := slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool { return r.Kind != record.KindTransfusion })
	if len(transfusions) == 0 {
		return nil, nil
	}
	v := review{in: in, knowledge: k, counted: map[string]*record.Record{}, units: map[string]*Unit{}, own: map[string]bool{}, raised: map[string]bool{}}
	v.groups = currentGroups(k, Groupings(chart)).Values(writtenGroup) // all of them, since one that is disputed may be the true one
	for _, key := range wristbands {
		v.own[record.KeyOf(key)] = true
	}
	for _, r := range transfusions {
		units, err := v.unitsOf(r)
		if err != nil {
			return nil, err
		}
		before := len(in.Alerts)
		v.transfusion(r, units)
		if slices.ContainsFunc(in.Alerts[before:], func(a record.Alert) bool { return !a.Acknowledged }) {
			for _, key := range r.Units() {
				alerting = append(alerting, event.Entity{Type: record.UnitType, Key: key})
			}
		}
	}
	return alerting, nil
}

// A review is that of one patient's transfusions.
type review struct {
	in     *record.Inbox
	groups []string
	own    map[string]bool  // the patient's wristbands
	units  map[string]*Unit // by label, so that each donation is read once
	raised map[string]bool  // the units that are known to be shared, or not to be

	knowledge record.Knowledge
	counted   map[string]*record.Record // the last transfusion of each unit whose volume counts
}

func (v review) unitsOf(transfusion *record.Record) (units []*Unit, _ error) {
	for _, key := range transfusion.Units() {
		if v.units[key] == nil {
			d, err := Site(v.in.Site).donation(key)
			if err != nil {
				return nil, err
			}
			for _, b := range d {
				for label := range b.chains {
					v.units[label.Key] = b.state()
				}
			}
		}
		units = append(units, v.units[key])
	}
	return units, nil
}

func (v review) transfusion(r *record.Record, units []*Unit) {
	standsOn := func(u *Unit) bool { return u.given[r.ID].stands }
	notStruckOn := func(u *Unit) bool { return !u.given[r.ID].struck }
	switch {
	case r.Struck && slices.ContainsFunc(units, standsOn):
		alert := v.in.Raise(record.AlertHolder, phrase.Say("alert.standsOnUnit"), record.History{r}, Describe)
		alert.Remedy = phrase.Say("remedy.onUnit")
	case len(units) > 0 && !slices.ContainsFunc(units, notStruckOn):
		r.Struck = true
	case r.Stands():
		var unsuited, unfit, unchecked []fault
		for _, u := range units {
			unsuited = append(unsuited, u.bag.unsuitedTo(v.groups)...)
			unfit = slices.Concat(unfit, u.discarded, u.given[r.ID].faults)
			if u.bag.neverReceived(r) && (v.in.Site.MayLack == nil || !slices.ContainsFunc(u.bag.chains.Entities(), v.in.Site.MayLack)) {
				unchecked = append(unchecked, fault{"unit", phrase.Say("unit.unchecked")})
			}
			v.shared(u)
		}
		if len(units) == 1 {
			v.repeated(r, units[0])
		}
		v.raise(record.AlertMismatch, unsuited, r)
		v.raise(record.AlertUnfit, unfit, r)
		v.raise(record.AlertUnreceived, unchecked, r)
	}
}

// raise makes one hazard of a transfusion's faults of one kind. Its id names their causes, so that a decision about one
// cause does not hide another that shows later.
func (v review) raise(kind string, faults []fault, transfusion *record.Record) {
	if len(faults) == 0 {
		return
	}
	var causes []string
	var texts []phrase.Phrase
	for _, f := range faults {
		if !slices.Contains(causes, f.cause) {
			causes = append(causes, f.cause)
			texts = append(texts, f.text)
		}
	}
	slices.Sort(causes)
	headline := phrase.List(" ", append(texts, phrase.Say("alert.checkForReaction")))
	v.in.RaiseHazard(kind+"-"+words.Joined("-", causes...), headline, record.History{transfusion}, Describe).Kind = kind
}

// shared raises a unit that is recorded in another patient too.
func (v review) shared(u *Unit) {
	if v.raised[u.Key] {
		return
	}
	v.raised[u.Key] = true
	if slices.ContainsFunc(u.Patients, func(key string) bool { return !v.own[record.KeyOf(key)] }) && len(u.Patients) > 1 {
		v.in.RaiseHazard(record.AlertUnit, u.sharedHeadline(), u.firstGiven, recipient).Unit = u.Key
	}
}

// mostNamed is how many transfusions the alert of a shared unit names. Each of its patients has that alert.
const mostNamed = 8

func (u *Unit) sharedHeadline() phrase.Phrase {
	count := phrase.When(len(u.Patients) > mostNamed, phrase.Say("alert.recipients", "count", len(u.Patients)))
	return phrase.Join(" ", phrase.Label("alert.sharedUnit", u.Key), phrase.Bracketed(count))
}

func recipient(transfusion *record.Record) phrase.Phrase {
	return phrase.Plain(transfusion.Key(record.PatientType))
}

// unsuitedTo checks the bag, as any of its receipts gives it, against each of a patient's groups. A label that fits
// several bags is checked as each of those.
func (b *bag) unsuitedTo(patientGroups []string) (faults []fault) {
	for _, one := range append([]*bag{b}, b.candidates...) {
		u := one.state()
		for _, unitGroup := range u.groups {
			for _, patientGroup := range patientGroups {
				faults = append(faults, clashes(unitGroup, u.Product, patientGroup)...)
			}
		}
	}
	return faults
}

// neverReceived reports whether a transfusion of the bag has no receipt to be checked against. A reader that lacks the
// unit's chart, or a receipt's body, cannot tell, and says what it lacks.
func (b *bag) neverReceived(transfusion *record.Record) bool {
	hasReceipt := func(one *bag) bool {
		return slices.ContainsFunc(one.state().Timeline, func(r *record.Record) bool { return r.Kind == record.KindBloodReceive && !r.Struck })
	}
	if b.hasReceipt == nil {
		b.hasReceipt = new(hasReceipt(b) || slices.ContainsFunc(b.candidates, hasReceipt))
	}
	return b.state().given[transfusion.ID].stands && !*b.hasReceipt
}

// faultsAt says what was wrong with the unit for a transfusion that is the next record of its custody.
func (u *Unit) faultsAt(at int64) (faults []fault) {
	if u.expiredAt(at) {
		faults = append(faults, fault{"expired", phrase.Say("unit.hadExpired")})
	}
	if u.returnedLate() {
		faults = append(faults, fault{"warm", phrase.Say("unit.hadReturnedLate", "minutes", returnWithin.Minutes())})
	}
	if u.outFor(at) > transfuseWithin {
		faults = append(faults, fault{"warm", phrase.Say("unit.hadBeenOut", "hours", transfuseWithin.Hours())})
	}
	return faults
}

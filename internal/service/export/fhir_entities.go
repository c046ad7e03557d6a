package export

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// An entityMapper describes each patient and their stay, and each blood unit, once.
type entityMapper struct {
	now     int64 // by which a unit has expired, or an order has ended
	written map[event.Entity]bool
}

func (m entityMapper) fold(site clinic.Site, entity event.Entity) (*notes, error) {
	folded, err := site.Outcome(entity)
	if err != nil {
		return nil, err
	}
	n := &notes{Amendments: folded.Amendments, countsFor: folded.CountsFor, orders: make(map[event.ID]string, len(folded.Orders)), ends: map[event.ID]int64{}}
	for _, o := range folded.Orders {
		n.orders[o.ID] = orderStatus(o, m.now)
		if folded.MayHaveLapsed[o.ID] {
			n.orders[o.ID] = "unknown"
		}
		if o.EndsAt != 0 {
			n.ends[o.ID] = max(o.EndsAt, o.StartsAt)
		}
	}
	for _, chain := range folded.Chains {
		chain = clinic.Meant(chain)
		if !record.Folded(chain) || m.written[chain] {
			continue
		}
		m.written[chain] = true
		if p, ok := folded.Patients[chain.Key]; ok {
			n.heads = append(n.heads, patient(p, replacedBy(folded, p.Key)))
			n.heads = append(n.heads, encounters(p, folded.Stays[chain.Key])...)
			n.heads = append(n.heads, allergiesInDoubt(p.Key, folded.InDoubt[chain.Key])...)
		} else if unit := folded.Units[chain.Key]; unit.SameAs == "" { // a slip for another label would count the bag twice
			n.heads = append(n.heads, product(unit, m.now))
		}
	}
	return n, nil
}

// standIn gives a patient or a unit with only its key, so that its records have something to refer to.
func (m entityMapper) standIn(entity event.Entity) []object {
	entity = clinic.Meant(entity)
	if !record.Folded(entity) || m.written[entity] {
		return nil
	}
	m.written[entity] = true
	if entity.Type == record.PatientType {
		return []object{patient(clinic.Summary{Key: entity.Key}, nil)}
	}
	return []object{product(&blood.Unit{Key: entity.Key, Fate: blood.FateUnknown}, m.now)}
}

// allergiesInDoubt gives a patient those that are recorded on another's chart, until staff have sorted the two.
func allergiesInDoubt(key string, allergies []drugs.Allergy) (all []object) {
	for i, a := range allergies {
		all = append(all, resource("AllergyIntolerance", keyID(key)+"-"+strconv.Itoa(i+1), object{
			{"patient", reference("Patient", key)},
			{"note", list{concept("It is recorded on another patient's chart, as " + a.ID.String() + ", and may be this one's.")}},
			{"code", concept(a.Substance)},
			{"clinicalStatus", coded(hl7+"allergyintolerance-clinical", "active")},
			{"verificationStatus", coded(hl7+"allergyintolerance-verification", "unconfirmed")},
		}))
	}
	return all
}

// replacedBy gives the other wristbands, and the other spellings, that a key stands for.
func replacedBy(folded clinic.Outcome, key string) (others []string) {
	if folded.Patients[key].MergedInto != "" {
		return nil
	}
	for _, other := range folded.Patients[key].Keys {
		if folded.Patients[other].MergedInto == key {
			others = append(others, other)
		}
	}
	return others
}

// otherGenders has FHIR's code for what is neither female nor male.
var otherGenders = map[string]string{"x": "other", "other": "other", "intersex": "other", "unknown": "unknown"}

func patient(p clinic.Summary, replaces []string) object {
	links := list{when(p.MergedInto != "", object{{"type", "replaced-by"}, {"other", reference("Patient", p.MergedInto)}})}
	for _, other := range replaces {
		links = append(links, object{{"type", "replaces"}, {"other", reference("Patient", other)}})
	}
	return resource("Patient", keyID(p.Key), object{
		{"identifier", list{object{{"system", ownSystem + record.PatientType}, {"value", p.Key}}}},
		{"active", p.MergedInto == "" && !p.Withdrawn},
		{"name", list{
			concept(p.Name),
			when(p.Alias != "", object{{"use", "temp"}, {"text", p.Alias}}),
		}},
		{"gender", cmp.Or(identity.SexOf(p.Sex), otherGenders[words.Fold(p.Sex)])},
		{"birthDate", when(isDate(p.Born), p.Born)},
		{"deceasedBoolean", when(p.Discharged == stays.OutcomeDied, true)},
		{"link", links},
	})
}

// isDate reports whether text is a FHIR date, which may be only a year or a month.
func isDate(text string) bool {
	layout := time.DateOnly[:min(len(text), len(time.DateOnly))]
	date, err := time.Parse(layout, text)
	return err == nil && date.Year() > 0 && slices.Contains([]string{"2006", "2006-01", time.DateOnly}, layout)
}

// encounters gives one for each stay. The first has the patient's own id, and the last says how they are now.
func encounters(p clinic.Summary, each []clinic.StayOutcome) (all []object) {
	if len(each) == 0 {
		return []object{encounter(keyID(p.Key), p, stayStatus(p), nil)}
	}
	for i, stay := range each {
		id := keyID(p.Key)
		if i > 0 {
			id += "-" + strconv.Itoa(i+1)
		}
		then := p
		if i < len(each)-1 {
			then = clinic.Summary{Key: p.Key}
			then.Complaint, then.Place = stay.Complaint, stay.Place
		}
		then.Discharged = stay.Outcome
		status := stayStatus(then)
		if status == "finished" && (stay.Unconfirmed && then.InCare() || mayBeAnother(then)) { // the boards still have the patient
			status, then.Discharged = "unknown", ""
		}
		doubt := when(stay.Unconfirmed, object{{"url", ownSystem + "unconfirmed"}, {"valueBoolean", true}})
		all = append(all, append(encounter(id, then, status, stayPeriod(stay.Stay, then.Discharged != "")), member{"extension", list{doubt}}))
	}
	return all
}

// mayBeAnother reports whether whoever left may be only one of those who wear the wristband.
func mayBeAnother(p clinic.Summary) bool { return len(p.Rivals) > 0 && p.InCare() }

// stayPeriod never ends before it starts, which FHIR forbids and a wrong clock could cause.
func stayPeriod(stay *stays.Stay, over bool) object {
	start := stay.Arrival.At()
	if !over || stay.Discharge == nil {
		return object{{"start", instant(start)}}
	}
	return object{{"start", instant(start)}, {"end", instant(max(start, stay.Left))}}
}

func stayStatus(p clinic.Summary) string {
	switch {
	case p.MergedInto != "":
		return "entered-in-error" // the stay is the surviving patient's, and must count once
	case p.Withdrawn:
		return "entered-in-error"
	case p.Discharged != "":
		return "finished"
	}
	return "in-progress"
}

func encounter(id string, p clinic.Summary, status string, period object) object {
	return resource("Encounter", id, object{
		{"status", status},
		{"class", coding(hl7+"v3-ActCode", "IMP", "")},
		{"subject", reference("Patient", p.Key)},
		{"period", period},
		{"reasonCode", list{concept(p.Complaint)}},
		{"location", list{when(p.Place.Ward != "", object{{"location", display(wardName(p.Place.Ward))}})}},
		{"hospitalization", object{{"dischargeDisposition", concept(p.Discharged)}}},
	})
}

// wardName says Ward once, whether or not staff typed it.
func wardName(ward string) string {
	if strings.HasPrefix(words.Fold(ward), "ward") {
		return ward
	}
	return "Ward " + ward
}

func product(u *blood.Unit, now int64) object {
	status := "unavailable"
	if u.Available(now) {
		status = "available"
	}
	return resource("BiologicallyDerivedProduct", keyID(u.Key), object{
		{"identifier", list{object{{"system", ownSystem + record.UnitType}, {"value", u.Key}}}},
		{"productCategory", "fluid"},
		{"productCode", concept(u.Group + " " + u.Product)},
		{"status", status},
	})
}

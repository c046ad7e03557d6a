// Package topics says which screens a write matters to. While there is no server, hubs pass writes on by these topics.
package topics

import (
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// The topics that every open app subscribes to.
var (
	// Patients has the records that say who is in care, and under which name and wristband. Find needs them.
	Patients = post.NewTopic(post.Site, "patients")
	// Blood has every record of every unit.
	Blood = post.NewTopic(post.Site, "blood")
)

// Requests has what every ward asks of the laboratory and X-ray, and the answers. Only an app that shows a worklist subscribes.
var Requests = post.NewTopic(post.Site, "requests")

// Ward has the records that bring a patient to a ward.
func Ward(name string) post.Topic { return post.NewTopic(post.Wide, "ward "+stays.WardKey(name)) }

// TriagesBy has one phone's triages. One can be all that says a patient has come to its ward, and they are too many for Patients.
func TriagesBy(phone event.PhoneID) post.Topic {
	return post.NewTopic(post.Chart, "triages "+strconv.FormatUint(uint64(phone), 10))
}

// Care is the topics that have all of a chart but its observations. Doses are apart, so that they never crowd out an allergy.
func Care(chart event.Entity) []post.Topic {
	if record.TypeOf(chart) == record.UnitType {
		return []post.Topic{Blood}
	}
	return []post.Topic{Doses(chart), Bedside(chart)}
}

// BoardRow is the topics that a patient's row on a board rests on.
func BoardRow(patient event.Entity) []post.Topic { return append(Care(patient), urgentVitals(patient)) }

// Observations has a patient's notes and vital signs.
func Observations(patient event.Entity) post.Topic {
	return ofChart(post.Routine, patient)
}

// urgentVitals has those sets of a patient's vital signs that a flag on the board can rest on. A whole ward
// subscribes to them, which would take too much airtime for every set.
func urgentVitals(patient event.Entity) post.Topic {
	return ofChart(post.Chart, patient).Facet(2)
}

func isUrgent(e *event.Event) bool { return event.BodyField(e.Body, "urgent").Type == gjson.True }

// Doses has a patient's doses.
func Doses(patient event.Entity) post.Topic {
	return ofChart(post.Chart, patient).Facet(0)
}

// Bedside has the rest of a patient's care, which says where they are and how urgent.
func Bedside(patient event.Entity) post.Topic {
	return ofChart(post.Chart, patient).Facet(1)
}

func ofChart(class post.Class, patient event.Entity) post.Topic {
	return post.NewTopic(class, "chart "+record.KeyOf(patient.Key))
}

// Of gives a write's topics, each once. A write on no patient and no unit has none.
func Of(e *event.Event) (topics []post.Topic) {
	for _, entity := range e.Entities {
		switch record.TypeOf(entity) {
		case record.UnitType:
			topics = append(topics, Blood)
		case record.PatientType:
			topics = append(topics, ofPatient(e, entity)...)
		}
	}
	slices.Sort(topics)
	return slices.Compact(topics)
}

func ofPatient(e *event.Event, patient event.Entity) []post.Topic {
	kind := record.KindOf(e.Kind)
	if kind == record.KindVitals && isUrgent(e) {
		return []post.Topic{Observations(patient), urgentVitals(patient)}
	}
	var topics []post.Topic
	switch kinds.Of(kind).Send {
	case kinds.Readers:
		topics = append(topics, Observations(patient))
	case kinds.Doses:
		topics = append(topics, Doses(patient))
	case kinds.Ward:
		topics = append(topics, Bedside(patient))
	case kinds.Everyone:
		topics = append(topics, Bedside(patient), Patients)
	}
	if (kind == record.KindTask || kind == record.KindLabs || kind == record.KindXRay) && tasks.OfRequest(record.Draft(kind, e.Body)) {
		topics = append(topics, Requests)
	}
	if kind == record.KindTriage {
		topics = append(topics, TriagesBy(e.ID.Phone))
	}
	if kind == record.KindRegister || kind == record.KindMove {
		if place := stays.PlaceOf(record.NewRecord(&event.Entry{Event: *e})); place.Ward != "" {
			topics = append(topics, Ward(place.Ward))
		} else if place.Bed != "" { // it could be any ward's
			topics = append(topics, Patients)
		}
	}
	return topics
}

package export

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

func isPicture(e *event.Entry) bool {
	return event.PlainName(e.Kind) == record.KindPicture && event.PlainName(e.Entities[0].Type) == record.KindPicture
}

// imageOf gives a picture's image. It has no File for any other entry, or for a picture whose body has none.
func imageOf(e *event.Entry) record.Image {
	if !isPicture(e) {
		return record.Image{}
	}
	return record.ImageIn(e.Body)
}

// A subject is the patient that a picture was taken of. An export gives the picture whatever has become of its photo.
type subject struct {
	key   string
	chart *notes
	photo *record.Record // nil if the chart has none that names the picture
}

// findSubject looks for a picture's photo on the chart that its body names, and on those that must be read with that.
func (g *guide) findSubject(picture *event.Entry) (s subject, err error) {
	s.key = record.NewRecord(picture).Field("patient")
	if s.key == "" || len(s.key) > event.MaxName {
		return subject{}, nil
	}
	if s.chart, err = g.learn(event.Entity{Type: record.PatientType, Key: s.key}); err != nil {
		return subject{}, err
	}
	others := func(e event.Entry) bool {
		return e.Kind != record.KindPhoto || record.NewRecord(&e).Field(record.KindPicture) != picture.Entities[0].Key
	}
	for _, chain := range s.chart.Chains {
		photos, err := g.charts.read(chain, func(entries []event.Entry) []event.Entry { return slices.DeleteFunc(entries, others) })
		if err != nil {
			return subject{}, err
		}
		for i := range photos {
			if r := s.chart.Record(&photos[i]); !others(photos[i]) && (s.photo == nil || s.photo.Struck) { // staff may have typed its words again
				s.photo, s.key = r, r.Key(record.PatientType)
			}
		}
	}
	if s.photo == nil && !slices.Contains(s.chart.Chains, event.Entity{Type: record.PatientType, Key: s.key}) {
		s.key = "" // there is no such patient
	}
	return s, nil
}

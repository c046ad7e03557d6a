package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// mostNamed is how many shared wristbands a refusal lists.
const mostNamed = 50

// A Survey is what a site needs to know of an export before it takes any of it.
type Survey struct {
	Events    int
	ForReview int // of those
	Authors   []event.PhoneID
	// Patients has the first event of each wristband.
	Patients map[string]event.ID
	// SamePatients is the operator's word that a wristband which both sites use is one person's.
	SamePatients bool
}

// SurveyOf checks every line of an export.
func SurveyOf(export io.Reader) (Survey, error) {
	survey := Survey{Patients: map[string]event.ID{}}
	authors := map[event.PhoneID]bool{0: true} // outside systems are no sign of which site it is
	for line, err := range Lines(export) {
		if err != nil {
			return Survey{}, err
		}
		survey.Events++
		if line.ForReview {
			survey.ForReview++
		}
		if !authors[line.ID.Phone] {
			authors[line.ID.Phone] = true
			survey.Authors = append(survey.Authors, line.ID.Phone)
		}
		for _, entity := range line.Entities {
			if _, listed := survey.Patients[entity.Key]; !listed && clinic.TypeOf(entity) == clinic.PatientType {
				survey.Patients[entity.Key] = line.ID
			}
		}
	}
	return survey, nil
}

func (s Survey) hasAuthorIn(phones map[event.PhoneID]bool) bool {
	return slices.ContainsFunc(s.Authors, func(phone event.PhoneID) bool { return phones[phone] })
}

// checkPatients refuses an export that would make two people one. Every site numbers its own wristbands, so the same
// one means the same person only if the export is of this site, or of the site that this one was moved from.
func (im *importer) checkPatients(ctx context.Context, survey Survey) error {
	if survey.SamePatients {
		return nil
	}
	var shared []string
	var snapshot *server.Snapshot
	var founded int64
	own := map[event.PhoneID]bool{}
	for began := time.Now(); ; wake.After(ctx, 10*pollEvery) {
		err := im.site.Do(ctx, func(s *server.Server) {
			shared = sharedPatients(s, survey)
			snapshot = s.Snapshot()
			founded = s.Founded()
			for _, m := range s.Roster().Members() {
				own[m.Phone] = true
			}
		})
		if err != nil || survey.hasAuthorIn(own) {
			return err
		}
		if snapshot.Standing().State != server.Rebuilding {
			break
		}
		if time.Since(began) > im.patience {
			return errors.New("nothing was imported: wait for the rebuild to end, so that this site's own patients are known")
		}
	}
	if len(shared) == 0 {
		return nil
	}
	former, err := formerPhones(snapshot, own, founded)
	if err != nil || survey.hasAuthorIn(former) {
		return err
	}
	return fmt.Errorf("nothing was imported: the export is of another site, and %d of its wristbands are in use here, "+
		"perhaps for other people: %s. Change them in the file; or, if this site has taken over that one and its patients, give --same-patients",
		len(shared), listOf(shared))
}

// sharedPatients is the export's wristbands that have a chart here, unless an earlier import of theirs began it.
func sharedPatients(s *server.Server, survey Survey) (shared []string) {
	here := map[string]bool{}
	for entity := range s.Entities() {
		if clinic.TypeOf(entity) == clinic.PatientType {
			here[clinic.KeyOf(entity.Key)] = true
		}
	}
	for key, first := range survey.Patients {
		if here[clinic.KeyOf(key)] && !s.Has(first) {
			shared = append(shared, key)
		}
	}
	slices.Sort(shared)
	return shared
}

var errOwnRecord = errors.New("the site's own records begin here")

// formerPhones is the phones of the site that this one was moved from: the authors of what its history begins with,
// up to the first record that was made here.
func formerPhones(snapshot *server.Snapshot, own map[event.PhoneID]bool, founded int64) (map[event.PhoneID]bool, error) {
	former := map[event.PhoneID]bool{}
	err := snapshot.History(func(e *event.Entry) error {
		if own[e.ID.Phone] || e.ID.Phone == 0 && e.Time >= founded*1000 {
			return errOwnRecord
		}
		former[e.ID.Phone] = true
		return nil
	})
	if errors.Is(err, errOwnRecord) {
		err = nil
	}
	return former, err
}

func listOf(keys []string) string {
	var quoted []string
	for _, key := range keys[:min(len(keys), mostNamed)] {
		quoted = append(quoted, fmt.Sprintf("%q", key))
	}
	if len(keys) > mostNamed {
		quoted = append(quoted, fmt.Sprintf("and %d more", len(keys)-mostNamed))
	}
	return strings.Join(quoted, ", ")
}

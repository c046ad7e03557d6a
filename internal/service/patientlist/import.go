package patientlist

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

const (
	// batchPatients is how many are stamped at once, so that live writes are not held up.
	batchPatients      = 32
	pollEvery          = 25 * time.Millisecond
	longestRebuildWait = 10 * time.Second
)

// ErrRebuilding refuses an import while nobody can say which wristbands are in use.
var ErrRebuilding = errors.New("the server is still rebuilding, so it cannot tell who is registered already; try again when it has finished")

// An Unreadable is a list of which nothing can be used.
type Unreadable struct{ error }

// A Request is a list, and what to do with it.
type Request struct {
	Text   []byte
	Dates  DateOrder
	DryRun bool
	// Patience is how long to wait for one more record to become safe, or for a rebuild to end.
	Patience time.Duration
}

// A Result says what became of a list.
type Result struct {
	List
	// Unsafe is how many of the list's records, written now or earlier, are on fewer than three phones.
	Unsafe int `json:"unsafe"`
}

// Import registers the patients of a list who are new to the site. A record's id comes from its contents alone, so
// a row is one event however often it is brought in, even by servers that know nothing of each other.
func Import(ctx context.Context, backend cases.Backend, request Request) (result Result, err error) {
	view, err := lookAfterRebuild(ctx, backend, min(request.Patience, longestRebuildWait))
	if err != nil {
		return result, err
	}
	result.List, err = Read(request.Text, request.Dates, view.Now)
	if err != nil {
		return result, Unreadable{err}
	}
	if view.Standing().State == server.Rebuilding {
		if !request.DryRun {
			return result, ErrRebuilding
		}
		result.Notes = append(result.Notes, "The server is still rebuilding, so some who seem new may be registered already.")
	}
	im := importer{backend: backend}
	if err := im.compare(ctx, view, &result.List); err != nil || request.DryRun {
		return result, err
	}
	for batch := range slices.Chunk(result.Patients, batchPatients) {
		if err := im.stamp(ctx, batch); err != nil {
			return result, err
		}
	}
	result.Unsafe, err = im.awaitSafe(ctx, request.Patience)
	return result, err
}

// lookAfterRebuild gives a rebuild that is nearly over the time to end.
func lookAfterRebuild(ctx context.Context, backend cases.Backend, patience time.Duration) (cases.View, error) {
	for began := time.Now(); ; wake.After(ctx, 10*pollEvery) {
		view, err := cases.Look(ctx, backend)
		if err != nil || view.Standing().State != server.Rebuilding || time.Since(began) >= patience {
			return view, err
		}
	}
}

type importer struct {
	backend cases.Backend
	unsafe  event.Spans // the list's records that are not yet known to be safe
}

// compare finds the rows whose wristbands the site has registered, and the wards that no phone belongs to.
func (im *importer) compare(ctx context.Context, view cases.View, list *List) error {
	site := view.Site(cases.KinOf(view.Named()))
	strange := map[string]bool{}
	for i := range list.Patients {
		p := &list.Patients[i]
		if p.State != New {
			continue
		}
		within, _ := site.Within(view.Charts, clinic.Need{Kinds: clinic.CaseKinds})
		family, _, err := within.Cases(p.Wristband)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, c := range family {
			if c.Wears(p.Wristband) {
				im.compareWith(p, c)
			}
		}
		if ward := p.Fields["ward"]; p.State == New && ward != "" && len(view.Wards()) > 0 && !site.Staffed(ward) {
			strange[ward] = true
		}
	}
	if len(strange) > 0 {
		list.Notes = append(list.Notes, fmt.Sprintf("No phone belongs to these wards, so no ward's own board will show their patients: %s.",
			strings.Join(slices.Sorted(maps.Keys(strange)), ", ")))
	}
	return nil
}

func (im *importer) compareWith(p *Patient, c clinic.Case) {
	writes := p.writes()
	registered := false
	for _, r := range c.Timeline {
		own := r.ID.Phone == 0 && slices.ContainsFunc(writes, func(w event.Write) bool { return bytes.Equal(w.Body, r.Body) })
		if own {
			im.unsafe = im.unsafe.Union(event.Spans{r.Position.Span()})
		}
		switch {
		case r.Kind != clinic.KindRegister:
		case own: // whatever staff have changed or struck since is newer than the list
			p.State = Known
		case r.Missing || !r.Struck:
			registered = true
		}
	}
	if p.State == Known || !registered {
		return
	}
	p.State = Known
	if differences := p.differences(c); len(differences) > 0 {
		p.refuse("This wristband is registered already, and its chart does not have: %s. Check who wears it, and use the app.",
			strings.Join(differences, ", "))
	}
}

// differences lists what a row says of a person and their chart does not. Place and triage move on, and do not count.
func (p *Patient) differences(c clinic.Case) (found []string) {
	check := func(meaning string, same bool) {
		if value := p.Fields[meaning]; value != "" && !same {
			found = append(found, strings.ReplaceAll(meaning, "_", " ")+" "+value)
		}
	}
	check(name, clinic.Fold(p.Fields[name]) == clinic.Fold(c.Name))
	check(sex, clinic.SexOf(p.Fields[sex]) == clinic.SexOf(c.Sex))
	check(age, clinic.Fold(p.Fields[age]) == clinic.Fold(c.Age))
	check(born, p.Fields[born] == c.Born)
	check(bloodGroup, clinic.SameBloodGroup(p.Fields[bloodGroup], c.BloodGroup))
	registration := clinic.NewRecord(&event.Entry{Event: event.Event{Kind: clinic.KindRegister, Body: p.writes()[0].Body}})
	for _, listed := range registration.Allergies() {
		if !slices.ContainsFunc(c.Allergies, func(a clinic.Allergy) bool { return clinic.Fold(a.Substance) == clinic.Fold(listed.Substance) }) {
			found = append(found, "allergy to "+listed.Substance)
		}
	}
	return found
}

// writes gives a row's registration, and then its triage if it has one. The same row always gives the same bytes.
func (p *Patient) writes() []event.Write {
	registration := map[string]any{"admit": true}
	category := map[string]any{}
	for meaning, value := range p.Fields {
		switch meaning {
		case triage:
			category["category"] = value
		case arrived:
			registration["at"] = value
		case allergies:
			registration[allergies] = strings.Split(strings.ReplaceAll(value, "; ", ";"), ";")
		default:
			registration[meaning] = value
		}
	}
	writes := []event.Write{p.write(clinic.KindRegister, registration)}
	if len(category) > 0 {
		writes = append(writes, p.write(clinic.KindTriage, category))
	}
	return writes
}

func (p *Patient) write(kind string, fields map[string]any) event.Write {
	body, _ := json.Marshal(fields) // which has only text, and sorts it
	return event.Write{Entities: []event.Entity{{Type: clinic.PatientType, Key: p.Wristband}}, Kind: kind, Body: body}
}

// stamp writes the new patients of a batch.
func (im *importer) stamp(ctx context.Context, batch []Patient) error {
	if !slices.ContainsFunc(batch, func(p Patient) bool { return p.State == New }) {
		return nil
	}
	var refusal error
	err := im.backend.Do(ctx, func(s *server.Server) {
		for i := 0; i < len(batch) && refusal == nil; i++ {
			if batch[i].State == New {
				refusal = im.submit(s, &batch[i])
			}
		}
	})
	return errors.Join(err, refusal)
}

func (im *importer) submit(s *server.Server, p *Patient) error {
	writes := p.writes()
	for _, w := range writes {
		key := sha256.Sum256(fmt.Appendf(nil, "patient list %q %s %s", p.Wristband, writes[0].Body, w.Body))
		id, err := s.Submit(fmt.Sprintf("%x", key), w)
		if err != nil {
			return err
		}
		_, at, _ := s.WriteState(id)
		im.unsafe = im.unsafe.Union(event.Spans{at.Span()})
	}
	p.State = Imported
	return nil
}

// awaitSafe gives how many records are not safe once it has stopped waiting. A site with too few phones does not wait.
func (im *importer) awaitSafe(ctx context.Context, patience time.Duration) (int, error) {
	for moved := time.Now(); ; wake.After(ctx, pollEvery) {
		before := im.unsafe.Len()
		phones := 0
		err := im.backend.Do(ctx, func(s *server.Server) {
			im.unsafe = s.Unsafe(im.unsafe)
			phones = s.Roster().Phones()
		})
		left := im.unsafe.Len()
		if left < before {
			moved = time.Now()
		}
		if err != nil || left == 0 || phones < event.SafeCopies || time.Since(moved) > patience {
			return left, err
		}
	}
}

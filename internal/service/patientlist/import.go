package patientlist

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/sheet"
)

const (
	// batchPatients is how many are stamped at once, so that live writes are not held up.
	batchPatients      = 32
	pollEvery          = 25 * time.Millisecond
	longestRebuildWait = 10 * time.Second
)

// ErrRebuilding refuses an import while nobody can say which wristbands are in use.
var ErrRebuilding = errors.New("the server is still rebuilding, so it cannot tell who is registered already; try again when it has finished")

// ErrClosed refuses an import whose patients no phone would keep, and no archive would have.
var ErrClosed = errors.New("the mission is closed, so it takes no more patients; to open it again, enrol a phone")

// An Unreadable is a list of which nothing can be used.
type Unreadable struct{ error }

// A Request is a list, and what to do with it.
type Request struct {
	Text    []byte
	Dates   DateOrder
	Answers sheet.Answers
	DryRun  bool
	// By is the hash of the token that brought the list, or zero for a command at the server.
	By event.Hash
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
func Import(ctx context.Context, backend cases.Backend, index *cases.Index, request Request) (result Result, err error) {
	view, err := LookAfterRebuild(ctx, backend, min(request.Patience, longestRebuildWait))
	if err != nil {
		return result, err
	}
	var site Site
	if err := backend.Do(ctx, func(s *server.Server) { site = siteOf(s) }); err != nil {
		return result, err
	}
	if site.Closed {
		return result, ErrClosed
	}
	result.List, err = readRows(request.Text, request.Dates, request.Answers, site)
	if err != nil {
		return result, Unreadable{err}
	}
	if view.Standing().State == server.Rebuilding {
		if !request.DryRun {
			return result, ErrRebuilding
		}
		result.Notes = append(result.Notes, "The server is still rebuilding, so some who seem new may be registered already.")
	}
	im := importer{backend: backend, by: request.By, dryRun: request.DryRun, strangeWards: map[string]bool{}, resent: map[*Patient]bool{}}
	im.roll, im.interview = newRoll(result.List), result.interview
	rows := result.inState(New)
	if table, err := drugs.ParseTable(site.Drugs, site.Classes); err == nil { // otherwise no chart opens, which is reported below
		result.Notes = append(result.Notes, notesOfAllergies(rows, table)...)
	}
	if !request.DryRun {
		if err := im.fillHoles(ctx, rows, min(request.Patience, longestRebuildWait)); err != nil {
			return result, err
		}
		if err := audit.LogAct(ctx, backend, "the import of a list of patients"); err != nil {
			return result, err
		}
	}
	if view.Standing().State != server.Rebuilding && len(rows) > 0 {
		if err := im.roll.readBoard(ctx, index); err != nil {
			return result, err
		}
	}
	for batch := range slices.Chunk(rows, batchPatients) {
		for len(batch) > 0 {
			if batch, err = im.bringIn(ctx, batch); err != nil {
				return result, err
			}
		}
	}
	if err := result.endInterview(); err != nil { // other rows have been written, and this answer's has been refused
		result.Notes = append(result.Notes, err.Error()+".")
	}
	result.refuseTwinsOfRefused()
	if len(im.strangeWards) > 0 {
		result.Notes = append(result.Notes, fmt.Sprintf("No phone belongs to these wards, so no ward's own board will show their patients: %s.",
			strings.Join(slices.Sorted(maps.Keys(im.strangeWards)), ", ")))
	}
	if !request.DryRun {
		result.Unsafe, err = AwaitSafe(ctx, backend, im.unsafe, request.Patience)
	}
	return result, err
}

// LookAfterRebuild gives a rebuild that is nearly over the time to end.
func LookAfterRebuild(ctx context.Context, backend cases.Backend, patience time.Duration) (cases.View, error) {
	for began := time.Now(); ; wake.After(ctx, 10*pollEvery) {
		view, err := cases.Look(ctx, backend)
		if err != nil || view.Standing().State != server.Rebuilding || time.Since(began) >= patience {
			return view, err
		}
	}
}

type importer struct {
	backend   cases.Backend
	by        event.Hash
	dryRun    bool
	roll      roll
	interview *sheet.Interview
	unsafe    event.Spans // the list's records that are not yet known to be safe

	spellings    map[*Patient]int  // how many of its wristband had a chart, when a row was compared
	resent       map[*Patient]bool // the rows that have filled a hole
	strangeWards map[string]bool   // those that no phone belongs to
}

// fillHoles sends again the list's own records that the history names and lacks, as it may if a server died in
// mid-import. No phone need have them, so nothing else can end those gaps. That comes before any chart is judged.
func (im *importer) fillHoles(ctx context.Context, rows []*Patient, patience time.Duration) error {
	for batch := range slices.Chunk(rows, batchPatients) {
		var refusal error
		err := im.backend.Do(ctx, func(s *server.Server) {
			for _, p := range batch {
				p.keepUndatedTriage(s.Has)
				for _, w := range p.keyedWrites() {
					if state, _, _ := s.WriteState(w.id); state == "" && s.Has(w.id) && refusal == nil {
						_, refusal = s.Submit(w.key, w.Write)
						im.resent[p] = true
					}
				}
			}
		})
		if err = errors.Join(err, refusal); err != nil {
			return err
		}
	}
	_, err := LookAfterRebuild(ctx, im.backend, patience)
	return err
}

// bringIn compares some rows with their charts, and writes those that are new. It gives back the ones whose charts
// were begun in between, which must be compared again.
func (im *importer) bringIn(ctx context.Context, batch []*Patient) (again []*Patient, _ error) {
	if err := im.compare(ctx, batch); err != nil || im.dryRun {
		return nil, err
	}
	batch = slices.DeleteFunc(slices.Clone(batch), func(p *Patient) bool { return p.State != New })
	if len(batch) == 0 {
		return nil, nil
	}
	var refusal error
	err := im.backend.Do(ctx, func(s *server.Server) {
		now := s.Snapshot()
		for _, p := range batch {
			kin, err := now.Kin(p.entity())
			refusal = errors.Join(refusal, err)
			if len(kin) > im.spellings[p] {
				again = append(again, p)
			} else if refusal == nil {
				refusal = im.submit(s, p)
			}
		}
	})
	return again, errors.Join(err, refusal)
}

// compare decides what becomes of some rows, by their charts and those charts' standings at one moment.
func (im *importer) compare(ctx context.Context, batch []*Patient) error {
	var view cases.View
	var kin *cases.Kin
	standings := map[*Patient][]func() (server.Chart, error){}
	err := im.backend.Do(ctx, func(s *server.Server) {
		view = cases.ViewOf(s)
		kin = cases.NewKin(view.Kin)
		im.spellings = map[*Patient]int{}
		for _, p := range batch {
			p.keepUndatedTriage(s.Has)
			im.spellings[p] = len(kin.Of(p.entity()))
			if !view.Standing().Unsettled() {
				continue
			}
			for _, entity := range append(kin.Of(p.entity()), p.entity()) {
				standings[p] = append(standings[p], s.ThinChart(entity, func(entries []event.Entry) []event.Entry { return entries[:0] }))
			}
		}
	})
	if err != nil {
		return err
	}
	site := view.Site(kin.Of)
	for _, p := range batch {
		c, err := chartOf(site, view.Charts, p, standings[p])
		if err = errors.Join(err, kin.Err, ctx.Err()); err != nil {
			return err
		}
		ids := p.ids()
		for _, r := range c.Timeline {
			if slices.Contains(ids, r.ID) {
				im.unsafe = im.unsafe.Union(event.Spans{r.Position.Span()})
			}
		}
		p.compareWith(c, ids)
		if p.State == New && len(c.Timeline) == 0 {
			here, err := im.roll.lookalike(site, view.Charts, p)
			if err = errors.Join(err, kin.Err); err != nil {
				return err
			}
			if here != nil {
				p.askWhether(im.interview, here)
			}
		}
		if p.State == Known && im.resent[p] {
			p.State = Imported
		}
		if ward := p.Fields["ward"]; p.State == New && ward != "" && len(view.Wards()) > 0 && !site.Staffed(ward) {
			im.strangeWards[ward] = true
		}
	}
	return nil
}

// chartOf reads a row's chart. Release 0.5.0 took a wristband such as ="00417" just as it stood, so it may be under that.
func chartOf(site clinic.Site, read event.ChartReader, p *Patient, standings []func() (server.Chart, error)) (c chart, _ error) {
	for _, load := range standings {
		own, err := load()
		if err != nil {
			return c, err
		}
		c.doubtful = c.doubtful || own.Standing.Unsettled()
	}
	for _, key := range slices.Compact([]string{p.Wristband, p.cell}) {
		within, allowance := site.Within(read, clinic.Need{})
		family, _, err := within.Cases(key)
		if i := slices.IndexFunc(family, func(c clinic.Case) bool { return c.Wears(key) }); i >= 0 {
			c.Case = family[i]
			c.abridged = allowance.Omitted(record.PatientType) > 0
			return c, nil
		} else if err != nil {
			return c, err
		}
	}
	return c, nil
}

func (im *importer) submit(s *server.Server, p *Patient) error {
	for _, w := range p.keyedWrites() {
		if p.written && !s.Has(w.id) {
			continue
		}
		if _, err := s.SubmitAs(im.by, w.key, w.Write); err != nil {
			return err
		}
		if state, at, _ := s.WriteState(w.id); state != "" {
			im.unsafe = im.unsafe.Union(event.Spans{at.Span()})
		}
	}
	p.State = Imported
	return nil
}

// AwaitSafe gives how many of some records are not safe once it has stopped waiting. A site with too few phones does not wait.
func AwaitSafe(ctx context.Context, backend cases.Backend, unsafe event.Spans, patience time.Duration) (int, error) {
	for moved := time.Now(); ; wake.After(ctx, pollEvery) {
		before := unsafe.Len()
		phones := 0
		err := backend.Do(ctx, func(s *server.Server) {
			unsafe = s.Unsafe(unsafe)
			phones = s.Roster().Phones()
		})
		left := unsafe.Len()
		if left < before {
			moved = time.Now()
		}
		if err != nil || left == 0 || phones < event.SafeCopies || time.Since(moved) > patience {
			return left, err
		}
	}
}

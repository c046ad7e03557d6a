package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
)

const (
	// restFactor keeps a client that polls during a rebuild, when every chart changes all the time, to a tenth of the time.
	restFactor = 9
	// manyFolds is how many make enough garbage to matter.
	manyFolds = 100
)

// foldsAtOnce leaves two threads for live writes, where there are more than two, and bounds the memory.
func foldsAtOnce() int { return min(max(runtime.GOMAXPROCS(0)-2, 2), 4) }

// A row is one patient's or one unit's part of a list. It is kept as JSON, compressed, which takes a tenth of the
// memory of the state that it came from. It never changes.
type row struct {
	key      string
	urgency  int
	wards    []string
	packed   []byte
	standing rowStanding
}

func newRow(key string, state any) (*row, error) {
	text, err := json.Marshal(state)
	return &row{key: key, packed: bytes.Clone(s2.Encode(nil, text))}, err
}

// json unpacks the row into a buffer, if that has room.
func (r *row) json(buffer []byte) []byte {
	text, _ := s2.Decode(buffer[:cap(buffer)], r.packed) // it was packed by this process
	return r.standing.appendTo(text)
}

// A rowMaker gives the rows of a key and of the keys that must be read with it, and names all those keys' chains.
type rowMaker func(site clinic.Site, read event.ChartReader, key string) (rows []*row, chains []event.Entity, err error)

// folds keeps the rows of one list, and folds an entity again only when a chain that it read has changed.
// It keeps nothing of an entity that has no row, since only a change to its own chains can give it one.
type folds struct {
	entityType string
	fold       rowMaker

	turn     *semaphore.Weighted // held throughout a refresh, so that callers share the work
	basis    foldBasis
	doubt    record.Doubt // that the rows were folded with
	versions server.Versions
	due      map[string]bool // the keys that have changed and are yet to be folded
	queue    []string        // those, and perhaps others, in the order that the ledger met them, so that neighbours share files
	byKey    map[string]*folded
	rows     []*row          // most urgent first, and then by key; nil after a change. Callers share it.
	standing server.Standing // as it was before the last refresh read anything
	restTill time.Time
}

// A foldBasis is what every row depends on.
type foldBasis struct {
	term    event.Term // versions are only comparable within one
	wards   string     // that have phones
	zone    string     // of the times in the rows
	classes string     // of drugs, by which allergies are raised
	authors int        // how much is known of them
	lost    string     // the positions that are written off, and whose they may be
	unheard string     // the terms that only clocks put in order
}

type folded struct {
	row      *row
	read     []kinship // of the chains that it came from
	chains   []event.Entity
	judgedBy event.Hash // the basis of the row's standing
}

// A kinship is a hash that is the same for all the spellings of a key, so a row is out of date once a new one has a record.
type kinship uint64

var kinshipSeed = maphash.MakeSeed()

func kinshipOf(entity event.Entity) kinship {
	return kinship(maphash.Comparable(kinshipSeed, clinic.Care{}.Kinship(entity)))
}

func newFolds(entityType string, fold rowMaker) *folds {
	return &folds{entityType: entityType, fold: fold, turn: semaphore.NewWeighted(1)}
}

// all gives every row, with the standing that they can be trusted to. The caller must not change the slice.
func (f *folds) all(ctx context.Context, a *api) ([]*row, server.Standing, error) {
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return nil, server.Standing{}, err
	}
	defer f.turn.Release(1)
	if err := afresh(func() error { return f.refresh(ctx, a) }); err != nil {
		return nil, server.Standing{}, err
	}
	if f.rows == nil {
		f.rows = make([]*row, 0, len(f.byKey))
		for _, one := range f.byKey {
			f.rows = append(f.rows, one.row)
		}
		slices.SortFunc(f.rows, func(a, b *row) int { return cmp.Or(cmp.Compare(b.urgency, a.urgency), strings.Compare(a.key, b.key)) })
	}
	return f.rows, f.standing, a.settle(ctx)
}

func (f *folds) refresh(ctx context.Context, a *api) error {
	var snap *server.Snapshot
	var read event.ChartReader
	var standings charts.Standings
	var versions server.Versions
	var basis foldBasis
	err := a.peek(ctx, func(s *server.Server) {
		snap = s.Snapshot()
		read = s.Charts()
		standings = s.Standings()
		versions = s.Versions()
		basis.term = s.Term()
	})
	if err != nil {
		return err
	}
	start := time.Now()
	if f.standing.State == server.Rebuilding && snap.Standing().State == server.Rebuilding && start.Before(f.restTill) {
		return nil
	}
	basis.wards = strings.Join(snap.Wards(), "\n")
	basis.authors = snap.AuthorFacts()
	basis.unheard = fmt.Sprint(snap.Unheard())
	basis.lost = snap.Losses()
	basis.zone = snap.Zone()
	basis.classes = snap.DrugClasses() + "\x00" + snap.Drugs()
	a.kin.update(snap.Named())
	f.noteChanges(basis, versions)
	f.restTill = time.Time{} // until it is complete again
	site := a.siteOf(snap)
	site.Doubt.Rebuilding = snap.Standing().State == server.Rebuilding
	f.noteDoubt(site.Doubt)
	if err := f.foldDue(ctx, site, read); err != nil {
		return err
	}
	if err := f.judgeRows(ctx, snap.Standing(), standings); err != nil {
		return err
	}
	f.standing = snap.Standing()
	f.restTill = time.Now().Add(restFactor * time.Since(start))
	return nil
}

// noteChanges drops the rows that are out of date, and has their keys and the changed ones folded.
func (f *folds) noteChanges(basis foldBasis, versions server.Versions) {
	changed, all := versions.Since(f.versions)
	if all || basis.term == 0 || basis != f.basis {
		changed, _ = versions.Since(server.Versions{})
		f.due = map[string]bool{}
		f.queue = nil
		f.byKey = map[string]*folded{}
		f.rows = nil
	}
	f.basis = basis
	f.versions = versions
	stirred := map[kinship]bool{}
	for entity := range changed {
		if record.TypeOf(entity) == f.entityType {
			f.makeDue(entity.Key)
		}
		if len(f.byKey) > 0 {
			stirred[kinshipOf(entity)] = true
		}
	}
	if len(stirred) == 0 {
		return
	}
	for key, one := range f.byKey {
		if slices.ContainsFunc(one.read, func(k kinship) bool { return stirred[k] }) {
			f.makeDue(key)
			delete(f.byKey, key)
			f.rows = nil
		}
	}
}

// noteDoubt has the patients' rows folded again when a rebuild begins or ends, since that changes what is known to be due.
// It puts nobody on the list, so no other chart is read.
func (f *folds) noteDoubt(doubt record.Doubt) {
	if doubt != f.doubt && f.entityType == record.PatientType {
		for key := range f.byKey {
			f.makeDue(key)
		}
		clear(f.byKey)
		f.rows = nil
	}
	f.doubt = doubt
}

func (f *folds) makeDue(key string) {
	if !f.due[key] {
		f.due[key] = true
		f.queue = append(f.queue, key)
	}
}

// foldDue folds the keys that are due. What it finishes is kept, even if it fails.
func (f *folds) foldDue(ctx context.Context, site clinic.Site, read event.ChartReader) error {
	if len(f.due) > manyFolds {
		defer bound.Frugal()()
	}
	var keeping sync.Mutex
	err := wake.Each(ctx, f.queue, foldsAtOnce(), func(ctx context.Context, key string) error {
		keeping.Lock()
		due := f.due[key] // or it was folded with a key that it is merged with
		keeping.Unlock()
		if !due || ctx.Err() != nil {
			return ctx.Err()
		}
		var kinships []kinship
		noting := func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
			kinships = append(kinships, kinshipOf(entity))
			return read(entity, thin)
		}
		rows, chains, err := f.fold(site, noting, key)
		if err != nil {
			return err
		}
		slices.Sort(kinships)
		keeping.Lock()
		defer keeping.Unlock()
		f.keep(rows, chains, slices.Clone(slices.Compact(kinships)))
		return nil
	})
	if err == nil {
		f.due = map[string]bool{} // a map keeps the memory of its greatest size
		f.queue = nil
	}
	return err
}

func (f *folds) keep(rows []*row, chains []event.Entity, read []kinship) {
	for _, entity := range chains {
		delete(f.due, entity.Key)
	}
	for _, one := range rows {
		f.byKey[one.key] = &folded{row: one, read: read, chains: chains}
		f.rows = nil
	}
}

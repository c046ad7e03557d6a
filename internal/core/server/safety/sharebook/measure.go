package sharebook

import (
	"maps"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A page's shares are planned from the size of its essentials, which only the run itself shows. The sizes are stored, so
// that a start need not read every run. A size goes by the page's seal, so it is never out of date.
const (
	sizesFile = store.KeptPrefix + "essential-bytes1"
	// The sizes are stored again once so many are new. A start reads no more runs than that.
	mostUnsavedSizes = 16
)

// NoteSize measures the essentials of a run that is being stored, if it is a page.
func (a *Accounts) NoteSize(r run.Run) {
	if r.Parts().Has(run.Paged | share.Essentials.Parts()) {
		a.essentialBytes[r.Seal.ID()] = shareplan.EssentialBytes(r)
		a.unsavedSizes++
	}
}

// Measured is the result of one step in measuring the pages.
type Measured struct {
	Item runstore.Item
	Err  error // the caller should have the item repaired

	run    *run.Run
	stored map[uint64]int
	next   []runstore.Item
}

// Measure returns a job that starts to find the sizes of the pages that were stored before this start, or one that stores
// the sizes, or nil. No share is planned until all are known. The caller passes the result to FinishMeasuring.
func (a *Accounts) Measure(pages shareplan.Pages, files store.FileCache) func() Measured {
	var items []runstore.Item
	for _, page := range pages {
		if page.EssentialBytes == 0 {
			items = append(items, page.Item)
		}
	}
	switch {
	case a.measuring:
	case len(items) > 0 && a.Site().Codes():
		a.measuring = true
		return func() (m Measured) {
			_ = pack.LoadFile(files, sizesFile, &m.stored) // without it, every run is read
			m.next = items
			return m
		}
	case len(items) == 0 && a.unsavedSizes >= mostUnsavedSizes:
		a.measuring, a.unsavedSizes = true, 0
		sizes := maps.Clone(a.essentialBytes)
		return func() Measured {
			_ = pack.PutFile(files, sizesFile, sizes) // likewise
			return Measured{}
		}
	}
	return nil
}

// FinishMeasuring returns a job that reads the next page whose size is not known, or nil.
func (a *Accounts) FinishMeasuring(m Measured) func() Measured {
	maps.Copy(a.essentialBytes, m.stored)
	if m.run != nil && m.Err == nil {
		a.NoteSize(*m.run)
	}
	items := m.next
	for len(items) > 0 && a.essentialBytes[items[0].Seal] > 0 {
		items = items[1:]
	}
	if a.measuring = len(items) > 0; !a.measuring {
		return nil
	}
	runs := a.history.Runs
	return func() Measured {
		r, err := runs.Read(items[0])
		return Measured{Item: items[0], Err: err, run: &r, next: items[1:]}
	}
}

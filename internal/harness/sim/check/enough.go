package check

import (
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// largeBody is the size from which the promise leaves out a body that is not essential.
const largeBody = 32 << 10

// A Sync is a phone's last complete one. It was of all that a server's disk had had since before some time.
type Sync struct {
	With *Disk
	AsOf time.Duration
}

// A Counted is one of the phones of a promise.
type Counted struct {
	*Disk
	Synced Sync // zero if the phone is never the freshest
}

// A Promise is a server's word that any so many phones bring back all of its history up to the last sync of the
// freshest among them.
type Promise struct {
	By                          *Disk
	Needed, NeededForEssentials int
	Phones                      []Counted
	Void                        event.Spans
}

// Kept checks the eighth promise, on the sets of phones that have least of each write. It returns how many writes
// were owed.
func (r *Record) Kept(p Promise) (owed int, err error) {
	for _, w := range r.order {
		if p.By.copies[w] == nil || slices.ContainsFunc(w.stamps, p.Void.Has) {
			continue
		}
		essential := len(w.stamps) > 0 && event.NewReader(r.heads[w.stamps[0]]).Entry().Essential
		if !essential && len(w.Body) >= largeBody || w.isPicture() {
			continue
		}
		needed := p.Needed
		if essential && p.NeededForEssentials > 0 {
			needed = p.NeededForEssentials
		}
		var lacking, fresh []*Disk // those with no plain copy; and of them, those that have synced since it was stamped
		promised := false
		for _, c := range p.Phones {
			promised = promised || c.Synced.had(w)
			if c.copies[w] != nil {
				continue
			}
			lacking = append(lacking, c.Disk)
			if c.Synced.had(w) {
				fresh = append(fresh, c.Disk)
			}
		}
		if promised {
			owed++
		}
		for _, set := range r.weakestSets(w, fresh, lacking, needed) {
			if !r.decodes(w, trial{disks: set, before: forever, symbols: share.Enough}) {
				return owed, finding(ErrHidden, "any %d phones are said to be enough, but %v cannot give %s, though the first has synced since", needed, namesOf(set), w)
			}
		}
	}
	return owed, nil
}

func (s Sync) had(w *write) bool {
	if s.With == nil {
		return false
	}
	since, had := s.With.had[w]
	return had && since < s.AsOf
}

// weakestSets is, for each block that could return a write, the set of phones with the fewest of its symbols among
// those that include a fresh phone, which comes first.
func (r *Record) weakestSets(w *write, fresh, all []*Disk, size int) (sets [][]*Disk) {
	if len(fresh) == 0 || len(all) < size {
		return nil
	}
	blocks := slices.Concat(r.codings(w, nil)...)
	if len(blocks) == 0 {
		blocks = []share.Block{{}} // any set will show that nothing can be decoded
	}
	for _, block := range blocks {
		bySymbols := func(a, b *Disk) int { return a.symbolsOf(block) - b.symbolsOf(block) }
		first := slices.MinFunc(fresh, bySymbols)
		others := slices.DeleteFunc(slices.Clone(all), func(d *Disk) bool { return d == first })
		slices.SortStableFunc(others, bySymbols)
		sets = append(sets, append([]*Disk{first}, others[:size-1]...))
	}
	return sets
}

func (d *Disk) symbolsOf(block share.Block) int {
	if held := d.longest[block]; held != nil {
		return held.count
	}
	return 0
}

func namesOf(disks []*Disk) (names []string) {
	for _, d := range disks {
		names = append(names, d.Name)
	}
	return names
}

// Harmed reports whether the disk has been damaged, which a server may not know of yet.
func (d *Disk) Harmed() bool { return d.damaged || d.Forges }

package clinic

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// Lines is the whole timeline of a chart that was abridged. Its chains are read again, side by side, each time that it is visited.
type Lines struct {
	// Share, if set, is the most memory that each chain may keep, beyond one record. Otherwise each keeps a page.
	Share int

	site     Site
	reread   func(event.Entity, event.Thinner) error
	chains   record.Chains
	timeline record.History            // what was kept of the chart
	owns     func(*record.Record) bool // says whose a record is that was left out; nil if all are the chart's
}

// Lines follows a fold that needed EveryClock. It is given what that kept of each chain, and a way to read one again
// just as it was then.
func (s Site) Lines(of event.Entity, kept func(event.Entity) []event.Entry, reread func(event.Entity, event.Thinner) error) (*Lines, error) {
	s.Read = func(e event.Entity) ([]event.Entry, error) { return kept(e), nil }
	l := &Lines{site: s, reread: reread}
	switch record.TypeOf(of) {
	case record.PatientType:
		return l, l.ofPatient(of.Key)
	case record.UnitType:
		return l, l.ofUnit(of.Key)
	}
	var err error
	l.timeline, err = record.Site(s).ReadChain(of)
	l.chains = record.Chains{of: l.timeline}
	return l, err
}

func (l *Lines) ofPatient(key string) error {
	f, err := l.site.readFamily(key)
	if err != nil {
		return err
	}
	who := f.wearer(key)
	l.chains = f.read
	l.timeline = who.History
	if len(f.people) > 1 {
		moved := f.all.Moves()
		l.owns = func(r *record.Record) bool {
			if into, named := moved[r.ID]; named && r.Movable() {
				r.RefileTo(into)
			}
			return slices.ContainsFunc(r.PatientKeys(), func(key string) bool { return f.wearer(key) == who })
		}
	}
	return nil
}

func (l *Lines) ofUnit(key string) error {
	bags, err := l.site.Blood().Chains(key)
	for _, chains := range bags {
		if slices.ContainsFunc(chains.Entities(), func(e event.Entity) bool { return e.Key == key }) {
			l.chains = chains
			l.timeline = chains.Together()
		}
	}
	return err
}

// Reread is the chains that a visit reads again.
func (l *Lines) Reread() []event.Entity {
	return slices.DeleteFunc(l.chains.Entities(), func(e event.Entity) bool { return l.site.allowance().chain(e) == nil })
}

// Each visits the lines in order. A record is good only during its visit.
func (l *Lines) Each(visit func(*record.Record)) (err error) {
	kept := map[event.ID]*record.Record{} // nil for those that are another patient's
	var sources []iter.Seq[*record.Record]
	for _, entity := range l.chains.Entities() {
		for _, r := range l.chains[entity] {
			kept[r.ID] = nil
		}
		sources = append(sources, l.chain(entity, &err))
	}
	for _, r := range l.timeline {
		kept[r.ID] = r
	}
	struck := l.timeline.Struck()
	shown := map[event.ID]bool{} // of those that may be in two chains
	for r := range weaveStreams(sources) {
		if shown[r.ID] {
			continue
		}
		if len(sources) > 1 && len(r.Entities) > 1 {
			shown[r.ID] = true
		}
		switch own, wasKept := kept[r.ID]; {
		case own != nil:
			visit(new(*own))
		case !wasKept && (l.owns == nil || l.owns(r)):
			r.Struck = struck[r.ID]
			visit(r)
		}
	}
	return err
}

// chain yields all of one chain's records, and notes a failure to read them.
func (l *Lines) chain(entity event.Entity, failed *error) iter.Seq[*record.Record] {
	abridged := l.site.allowance().chain(entity)
	if abridged == nil {
		return slices.Values(l.chains[entity])
	}
	reread := l.reread
	if l.Share > 0 {
		reread = l.rereadInShares
	}
	return func(yield func(*record.Record) bool) {
		wanted := true
		err := reread(entity, func(entries []event.Entry) []event.Entry {
			for i := 0; wanted && i < len(entries); i++ {
				r := record.NewRecord(&entries[i])
				r.Zone = l.site.Zone
				r.WrongClock = abridged.wrong[r.ID]
				wanted = yield(r)
			}
			return entries[:0]
		})
		*failed = cmp.Or(*failed, err)
	}
}

// rereadInShares reads a chain once for each share of it, so that no page is in memory while the share is shown.
func (l *Lines) rereadInShares(entity event.Entity, show event.Thinner) error {
	for shown, more := 0, true; more; {
		var share []event.Entry
		passed, weight := 0, 0
		more = false
		err := l.reread(entity, func(entries []event.Entry) []event.Entry {
			for _, e := range entries {
				if passed++; passed <= shown {
					continue
				}
				if more = weight >= l.Share; more {
					break
				}
				e.Body = bytes.Clone(e.Body) // it lies in a larger buffer
				share = append(share, e)
				weight += e.Weight()
			}
			return entries[:0]
		})
		if err != nil {
			return err
		}
		shown += len(share)
		show(share)
	}
	return nil
}

// weaveStreams is weaveAll for histories that are too long to keep, except that a record in two appears twice.
func weaveStreams(all []iter.Seq[*record.Record]) iter.Seq[*record.Record] {
	if len(all) == 1 {
		return all[0]
	}
	return func(yield func(*record.Record) bool) {
		next, stop := iter.Pull(weaveStreams(all[:len(all)/2]))
		defer stop()
		a, more := next()
		for b := range weaveStreams(all[len(all)/2:]) {
			for ; more && !b.Before(a); a, more = next() {
				if !yield(a) {
					return
				}
			}
			if !yield(b) {
				return
			}
		}
		for more && yield(a) {
			a, more = next()
		}
	}
}

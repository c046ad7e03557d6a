package clinic

import (
	"cmp"
	"iter"
	"slices"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// Lines is the whole timeline of a chart that was abridged. Its chains are read again, side by side, each time that it is visited.
type Lines struct {
	// If Spill is set, at most AtOnce chains are read side by side. Spill must take in all of some records before it yields any.
	AtOnce int
	Spill  func(records iter.Seq[*record.Record], yield func(*record.Record) bool) error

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
	f, err := identity.Read(record.Site(l.site), key)
	if err != nil {
		return err
	}
	who := f.Wearer(key)
	l.chains = f.ByChain
	l.timeline = who.History
	if len(f.People) > 1 {
		moved := f.All.Moves()
		l.owns = func(r *record.Record) bool {
			if into, named := moved[r.ID]; named && r.Movable() {
				r.RefileTo(into)
			}
			return slices.ContainsFunc(r.PatientKeys(), func(key string) bool { return f.Wearer(key) == who })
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
	return slices.DeleteFunc(l.chains.Entities(), func(e event.Entity) bool {
		_, abridged := l.site.allowance().WrongClocks(e)
		return !abridged
	})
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
	for r := range l.weave(sources, &err) {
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
	wrongClocks, abridged := l.site.allowance().WrongClocks(entity)
	if !abridged {
		return slices.Values(l.chains[entity].AsListed())
	}
	return func(yield func(*record.Record) bool) {
		wanted := true
		err := l.reread(entity, func(entries []event.Entry) []event.Entry {
			for i := 0; wanted && i < len(entries); i++ {
				r := record.NewRecord(&entries[i])
				r.Zone = l.site.Zone
				r.WrongClock = wrongClocks[r.ID]
				wanted = yield(r)
			}
			return entries[:0]
		})
		*failed = cmp.Or(*failed, err)
	}
}

// weave joins histories that are too long to keep, and notes a failure. A record in two appears twice.
func (l *Lines) weave(all []iter.Seq[*record.Record], failed *error) iter.Seq[*record.Record] {
	if len(all) == 1 {
		return all[0]
	}
	half := func(some []iter.Seq[*record.Record]) iter.Seq[*record.Record] {
		if l.Spill == nil || len(all) <= l.AtOnce {
			return l.weave(some, failed)
		}
		return func(yield func(*record.Record) bool) {
			err := l.Spill(l.weave(some, failed), yield)
			*failed = cmp.Or(*failed, err)
		}
	}
	return func(yield func(*record.Record) bool) {
		next, stop := iter.Pull(half(all[:len(all)/2]))
		defer stop()
		a, more := next()
		for b := range half(all[len(all)/2:]) {
			for ; more && !b.ListedBefore(a); a, more = next() {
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

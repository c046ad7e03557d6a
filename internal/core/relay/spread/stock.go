package spread

import (
	"errors"
	"slices"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// A batch ends once it has so many writes, or bytes of bodies. That is about 32 KiB on the air, which delays a first copy little.
	batchWrites = 1024
	batchBytes  = 192 << 10
	// A hub whose disk is full passes writes on from its memory, which has the newest so many bytes of them.
	maxOverflowBytes = 8 << 20
)

// stock is the writes that the phone can pass on and that are not in its store.
type stock struct {
	own, ownLarge stretch.Ranges     // as of when no first copy was last under way
	ownSizes      map[event.ID]int64 // of the large ones, once a hub has had to read them
	ownStored     stretch.Ranges     // the saved ones that it has tried to put in its store

	declined bool  // it has had no room for a stretch
	freeThen int64 // and this is what it had

	overflow      []stretch.Chain // the oldest first
	overflowIDs   stretch.Ranges
	overflowBytes int
}

// stockOwn takes the phone's own writes afresh. An author is one of its ward's phones, and may be the only one. So it stores
// its saved writes as it would another's, and a server gets them from it in the same way.
func (s *Spreader) stockOwn() {
	k := &s.stock
	all, large := s.cfg.Phone.Own()
	if saved := s.cfg.Phone.OwnSaved().Minus(k.ownStored); len(saved) > 0 && !s.situation.Rush {
		k.ownStored = k.ownStored.Union(saved)
		s.storeOwn(saved.Minus(s.unwanted()), large)
	}
	if len(k.ownStored) > 0 {
		all = all.Minus(s.cfg.Carried.Passable())
		for _, it := range s.cfg.Carried.Apart() {
			all = all.Minus(stretch.Ranges{it.IDs})
		}
	}
	k.own, k.ownLarge = slices.Clone(all.Minus(large)), slices.Clone(all.Intersect(large))
}

// StoreOwn stores some of the phone's saved writes now, for a server that may lack them.
func (s *Spreader) StoreOwn(ids stretch.Ranges) {
	_, large := s.cfg.Phone.Own()
	s.storeOwn(ids.Minus(s.unwanted()), large)
}

// storeOwn passes over any write that does not fit. The phone still offers that from its memory.
func (s *Spreader) storeOwn(ids, large stretch.Ranges) {
	lock, err := s.cfg.Phone.Lock()
	if err != nil {
		return
	}
	add := func(c stretch.Chain) {
		_ = s.cfg.Carried.AddSpread(s.arrival(c.Pack(), c, s.cfg.Secret.Key()), s.cfg.Phone.CarryLimit(), lock)
	}
	s.signOwn(ids.Minus(large), func(c stretch.Chain) bool { add(c); return true })
	for id := range ids.Intersect(large).All() {
		s.signOwn(stretch.Ranges{stretch.Only(id)}, func(c stretch.Chain) bool {
			if int64(c.BodyBytes()) <= s.cfg.Phone.BulkyRoom() {
				add(c)
			}
			return true
		})
	}
}

// passable names every write that the phone can hand over in a bundle.
func (s *Spreader) passable() stretch.Ranges {
	return s.cfg.Carried.Passable().Union(s.stock.own).Union(s.stock.overflowIDs)
}

// unwanted names the writes that it has, or has had and given up.
func (s *Spreader) unwanted() stretch.Ranges {
	return s.cfg.Carried.IDs().Union(s.cfg.Carried.Forgone()).Union(s.stock.overflowIDs)
}

// A batch is stretches that go in one message.
type batch struct {
	chains        []stretch.Chain
	writes, bytes int
}

func (b *batch) hasRoom() bool { return b.writes < batchWrites && b.bytes < batchBytes }

func (b *batch) add(c stretch.Chain) (more bool) {
	b.chains = append(b.chains, c)
	b.writes += len(c.Events)
	b.bytes += c.BodyBytes()
	return b.hasRoom()
}

// batchOf packs some writes, and returns those that are left for another batch. It passes over any that cannot be read.
func (s *Spreader) batchOf(ids stretch.Ranges) (bundle stretch.Bundle, rest stretch.Ranges) {
	if len(ids) == 0 {
		return bundle, nil
	}
	var b batch
	s.signOwn(ids.Intersect(s.stock.own), b.add)
	for _, c := range slices.Backward(s.stock.overflow) {
		if wanted := (stretch.Ranges{c.IDs()}).Intersect(ids); len(wanted) > 0 && b.hasRoom() {
			b.add(c.From(wanted[0].From))
		}
	}
	if b.hasRoom() {
		s.cfg.Carried.Pass(ids, b.add)
	}
	chains := joined(b.chains)
	if !b.hasRoom() {
		rest = ids.Minus(idsOf(chains))
	}
	return stretch.BundleOf(chains), rest
}

// signOwn signs the phone's own writes afresh, for as long as take reports that it has room for more.
func (s *Spreader) signOwn(ids stretch.Ranges, take func(stretch.Chain) (more bool)) {
	for _, r := range ids {
		for next := r.From; next <= r.To; {
			events := s.readOwn(r, next)
			if len(events) > 0 && !take(stretch.Sign(s.cfg.Site, s.cfg.Secret, event.Hash{}, events)) {
				return
			}
			next += uint32(max(1, len(events)))
		}
	}
}

// readOwn gives up to a batch of a range from a counter on. It stops before a write that cannot be read.
func (s *Spreader) readOwn(r stretch.Range, from uint32) (events []event.Event) {
	for bytes := 0; from <= r.To && len(events) < batchWrites && bytes < batchBytes; from++ {
		e, ok := s.cfg.Phone.OwnWrite(r.At(from))
		if !ok {
			break
		}
		events = append(events, e)
		bytes += len(e.Body)
	}
	return events
}

// joined sorts some chains, and joins those that are consecutive, so that fewer signatures go with them.
func joined(chains []stretch.Chain) (fewer []stretch.Chain) {
	slices.SortStableFunc(chains, func(a, b stretch.Chain) int { return a.Events[0].ID.Compare(b.Events[0].ID) })
	for _, c := range chains {
		c.Events = slices.Clip(c.Events) // a join must not write into the chain that it was cut from
		if n := len(fewer) - 1; n < 0 || !fewer[n].Join(c) {
			fewer = append(fewer, c)
		}
	}
	return fewer
}

func idsOf(chains []stretch.Chain) stretch.Ranges {
	ranges := make([]stretch.Range, len(chains))
	for i, c := range chains {
		ranges[i] = c.IDs()
	}
	return stretch.RangesOf(ranges...)
}

// keep stores those of a peer's stretches that their authors signed, as far as there is room, and names all that were signed.
// A phone that is to pass them on keeps them readable, if only in its memory.
func (s *Spreader) keep(bundle stretch.Bundle, toPassOn bool) stretch.Ranges {
	authors := map[event.PhoneID]trust.Key{}
	for _, st := range bundle.Stretches {
		if author, trusted := s.enrolment(st.IDs.Phone); trusted && author.Phone != s.self {
			authors[author.Phone] = author.Key
		}
	}
	chains := slices.DeleteFunc(bundle.Open(s.cfg.Site, authors), func(c stretch.Chain) bool {
		return len(c.Events) > stretch.MaxWrites || c.BodyBytes() > stretch.MaxBytes+event.MaxBody ||
			slices.ContainsFunc(c.Events, func(e event.Event) bool { return e.Bare() })
	})
	if len(chains) == 0 {
		return nil
	}
	lock, err := s.lockUnless(toPassOn)
	if err != nil {
		return nil
	}
	limit := s.cfg.Phone.CarryLimit()
	for _, c := range chains {
		err := s.cfg.Carried.AddSpread(s.arrival(c.Pack(), c, authors[c.IDs().Phone]), limit, lock)
		if errors.Is(err, stretchstore.ErrFull) {
			s.stock.declined, s.stock.freeThen = true, s.cfg.Carried.SpreadRoom(limit)
		}
		if err != nil && toPassOn {
			s.overflow(c)
		}
	}
	return idsOf(chains)
}

func (s *Spreader) lockUnless(toPassOn bool) (*stretchstore.Lock, error) {
	if toPassOn {
		return nil, nil
	}
	return s.cfg.Phone.Lock()
}

func (s *Spreader) arrival(packed stretch.Stretch, c stretch.Chain, author trust.Key) stretchstore.Arrival {
	// A copy is as old as its writes, or passing it from phone to phone would keep it readable for ever.
	age := s.time.Wall - min(s.time.Wall, c.Events[0].Time-s.siteAhead)
	return stretchstore.Arrival{Packed: packed, Chain: c, Site: s.cfg.Site, Author: author, Wall: s.time.Wall, Age: age, Term: s.cfg.Roster.Highest()}
}

func (s *Spreader) overflow(c stretch.Chain) {
	k := &s.stock
	weight := func(c stretch.Chain) int { return event.EntryWeight*len(c.Events) + c.BodyBytes() }
	k.overflow, k.overflowIDs = append(k.overflow, c), k.overflowIDs.Union(stretch.Ranges{c.IDs()})
	if k.overflowBytes += weight(c); k.overflowBytes <= maxOverflowBytes {
		return
	}
	n := 0
	for ; k.overflowBytes > maxOverflowBytes*7/8; n++ {
		k.overflowBytes -= weight(k.overflow[n])
	}
	s.cfg.Carried.Forgo(idsOf(k.overflow[:n]))
	k.overflow = slices.Delete(k.overflow, 0, n)
	k.overflowIDs = idsOf(k.overflow)
}

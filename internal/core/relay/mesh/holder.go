package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

const (
	maxAssemblyBytes = 4 * stretch.MaxPacked
	maxAssemblies    = 1024
	// The next part of a parcel may wait its turn at the hub behind every other phone's.
	keepAssemblyFor = time.Minute
	// A phone with less room than this is full: one short write takes about half of it.
	leastRoom = 1 << 10
	// Large bodies may fill this percentage of a holder's room. The rest is kept for doses and the like.
	largeShare = 75
)

// holder is the phone's part in keeping others' writes.
type holder struct {
	assemblies []*assembly
	// tooLong is the length of the shortest parcel that it has had no room for, or zero if it is not full.
	tooLong int
	// While it is full: the most bytes that it has carried, and its limit when it last ran short.
	fullAt, limitAt int64
}

// An assembly is a parcel of which only the first parts have come.
type assembly struct {
	name   parcelName
	data   []byte
	grewAt time.Duration // by Mesh.running
}

type parcelName struct {
	hub    Link
	member uint64
	parcel uint32
}

// tooLong says how full the phone is, so that hubs can prefer other holders. Once it has run short of room it stays full until
// it has a good deal more, since each change of crew costs a message to every phone.
func (m *Mesh) tooLong() int {
	h := &m.holder
	limit, carried := m.cfg.Phone.CarryLimit(), m.cfg.Carried.Bytes()
	if carried < h.fullAt*3/4 || limit*3/4 > h.limitAt {
		h.tooLong, h.fullAt = 0, 0
	}
	if room := limit - carried; room < leastRoom {
		m.ranShort(1)
	} else if room < limit/16 && h.tooLong == 0 {
		m.ranShort(int(min(room, stretch.MaxPacked)))
	}
	h.fullAt = max(h.fullAt, carried)
	return h.tooLong
}

// ranShort notes that the phone has no room for a parcel of some length.
func (m *Mesh) ranShort(length int) {
	h := &m.holder
	h.tooLong = min(cmp.Or(h.tooLong, length), length)
	h.fullAt, h.limitAt = m.cfg.Carried.Bytes(), m.cfg.Phone.CarryLimit()
}

func (m *Mesh) onForwards(l *link, batch *wire.Forwards) {
	m.helpUntil = m.now + helpsFor
	h := &m.holder
	h.assemblies = slices.DeleteFunc(h.assemblies, func(a *assembly) bool { return m.running-a.grewAt > keepAssemblyFor })
	answer := &wire.Replies{}
	for _, f := range batch.Parts {
		reply := wire.Reply{Member: f.Member, Holder: m.self.Phone, Parcel: f.Part.Parcel}
		if f.Part.Parcel == wire.Question {
			reply.Has = m.answerQuestion(f.Part.Data)
			answer.Replies = append(answer.Replies, reply)
			continue
		}
		data := h.assemble(parcelName{l.number, f.Member, f.Part.Parcel}, f.Part, m.running)
		if len(data) == f.Part.Size {
			reply.Proof = m.hold(data)
		}
		if len(data) < f.Part.Size || reply.Proof != nil {
			reply.Got = len(data)
		}
		answer.Replies = append(answer.Replies, reply)
	}
	answer.TooLong = m.tooLong()
	m.send(l, answer)
}

// assemble adds a part to its parcel, and returns all of that so far. It returns nil if the part is declined.
func (h *holder) assemble(name parcelName, part wire.Part, now time.Duration) []byte {
	var data []byte
	others := 0
	h.assemblies = slices.DeleteFunc(h.assemblies, func(a *assembly) bool {
		if a.name == name {
			data = a.data
		} else {
			others += len(a.data)
		}
		return a.name == name
	})
	if !validPart(part) || part.Offset != len(data) {
		return nil
	}
	data = append(data, part.Data...)
	if len(data) == part.Size {
		return data
	}
	if others+part.Size > maxAssemblyBytes || len(h.assemblies) >= maxAssemblies {
		return nil
	}
	h.assemblies = append(h.assemblies, &assembly{name: name, data: data, grewAt: now})
	return data
}

// LimitFor is the most bytes that the phone may carry once it has taken some writes.
func (m *Mesh) LimitFor(events []event.Event) int64 {
	limit := m.cfg.Phone.CarryLimit()
	if slices.ContainsFunc(events, func(e event.Event) bool { return len(e.Body) >= LargeBody }) {
		return limit * largeShare / 100
	}
	return limit
}

// hold checks a parcel and stores it. It returns the proof of that for its author, or nil if the parcel is declined.
// The author's role does not matter: a server holds for review what that forbids.
func (m *Mesh) hold(parcel []byte) (proof []byte) {
	var packed stretch.Stretch
	if pack.Decode(parcel, &packed) != nil {
		return nil
	}
	author, trusted := m.member(packed.IDs.Phone)
	if !trusted || author.Phone == m.self.Phone {
		return nil
	}
	chain, err := packed.Open(m.cfg.Site, author.Key)
	if err != nil {
		return nil
	}
	arrival := stretchstore.Arrival{Packed: packed, Chain: chain, Site: m.cfg.Site, Author: author.Key, Wall: m.wall, Term: m.cfg.Roster.Highest()}
	// A phone that may carry nothing, such as one that is retiring, does not vouch even for what it has already.
	if m.cfg.Phone.CarryLimit() <= 0 || !m.cfg.Carried.Add(arrival, m.LimitFor(chain.Events)) {
		m.ranShort(len(parcel))
		return nil
	}
	return m.holdingProof(author.Phone, m.self.Phone, chain.IDs(), chain.Head)
}

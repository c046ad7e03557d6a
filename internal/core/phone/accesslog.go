package phone

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/access"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// This file is a phone's part in the access log. It keeps its own entries until a server says that they are safe, and
// keeps some of the site's log, which it cannot read.

const (
	accessPrefix = access.UnsentPrefix
	// Segments of the log take at most one part in so many of the budget.
	accessLogShare = 25
	// bytesInAccess is allowed for each of the phone's own entries.
	bytesInAccess = 160
)

type accessLog struct {
	shelf   *access.Shelf
	own     []uint64 // the numbers in the keys of its own entries, oldest first
	last    uint64
	repeats access.Repeats
}

// accessLink is the log's part of a connection.
type accessLink struct {
	maySend bool   // the server has asked for entries
	sent    uint64 // the number of the last that has been sent
	told    bool   // the server knows that some are waiting
}

func openAccessLog(st store.Store) accessLog {
	log := accessLog{shelf: access.OpenShelf(st)}
	for key := range maps.Keys(st.List()) {
		if number, ok := numberInKey(accessPrefix, key); ok {
			log.own = append(log.own, number)
			log.last = max(log.last, number)
		}
	}
	slices.Sort(log.own)
	return log
}

func (log *accessLog) bytes() int64 { return log.shelf.Bytes() + int64(len(log.own))*bytesInAccess }

func (p *Phone) accessEntry(now clock.Now, user User, action access.Action, chart event.Entity, detail string) access.Entry {
	actor := access.Actor{Name: user.Name, Verified: user.SignedIn}
	return access.Entry{Time: p.SiteTime(now) / 1000, Actor: actor, Action: action, Chart: chart, Detail: detail}.Bounded()
}

// LogAccess notes something that the phone's user has done. It needs no server.
func (p *Phone) LogAccess(now clock.Now, action access.Action, chart event.Entity, detail string) {
	p.storeAccess(p.accessEntry(now, p.User(), action, chart, detail))
}

// LogReading is LogAccess, unless the user has lately read the same thing.
func (p *Phone) LogReading(now clock.Now, action access.Action, chart event.Entity, detail string) {
	if e := p.accessEntry(now, p.User(), action, chart, detail); !p.accessLog.repeats.IsRepeat(e) {
		p.storeAccess(e.ToTheMinute())
	}
}

// LogAtMirror notes an access to a mirror's copy, unless it is routine and was made lately. It goes to the leader as a phone's does.
func (p *Phone) LogAtMirror(e access.Entry, routine bool) {
	if e = e.Bounded(); !routine || !p.accessLog.repeats.IsRepeat(e) {
		p.storeAccess(e)
	}
}

func (p *Phone) storeAccess(e access.Entry) {
	if p.id.retired {
		return
	}
	log := &p.accessLog
	log.last++
	log.own = append(log.own, log.last)
	p.store.Put(numberedKey(accessPrefix, log.last), pack.Record(e))
}

// dropAccesses deletes the phone's own entries, up to a number.
func (p *Phone) dropAccesses(through uint64) {
	log := &p.accessLog
	for ; len(log.own) > 0 && log.own[0] <= through; log.own = log.own[1:] {
		p.store.Delete(numberedKey(accessPrefix, log.own[0]))
	}
}

// eraseAccessLog is for a phone that has retired.
func (p *Phone) eraseAccessLog() {
	p.dropAccesses(p.accessLog.last)
	p.accessLog.shelf.Clear()
}

// reportAccessLog says what the phone holds.
func (p *Phone) reportAccessLog(full bool) {
	waiting := len(p.unsentAccesses()) > 0
	p.link.access.told = waiting
	p.send(&wire.LogHeld{Held: p.accessLog.shelf.Held(), Full: full, Waiting: waiting})
}

// sendAccesses hands over the phone's oldest entries if it may, and otherwise says that it has some, once.
func (p *Phone) sendAccesses() {
	l, unsent := &p.link.access, p.unsentAccesses()
	switch {
	case len(unsent) == 0:
	case l.maySend:
		var m wire.Accesses
		for _, number := range unsent[:min(len(unsent), wire.MaxAccesses)] {
			var e access.Entry
			err := pack.Load(p.store, numberedKey(accessPrefix, number), &e)
			if errors.Is(err, store.ErrUnreadable) {
				break
			}
			if err != nil {
				e = access.Entry{Action: access.Damaged}
			}
			l.sent, m.Entries, m.Numbers = number, append(m.Entries, e), append(m.Numbers, number)
		}
		l.maySend, l.told, m.Through = false, false, l.sent
		p.send(&m)
		if len(m.Entries) == wire.MaxAccesses {
			p.reportAccessLog(false) // the server takes it to have more until it says
		}
	case !l.told:
		p.reportAccessLog(false)
	}
}

// unsentAccesses is the numbers of the phone's own entries that its server has not been sent.
func (p *Phone) unsentAccesses() []uint64 {
	first, _ := slices.BinarySearch(p.accessLog.own, p.link.access.sent+1)
	return p.accessLog.own[first:]
}

func (p *Phone) onAccessLog(message wire.Message) {
	switch m := message.(type) {
	case *wire.AskAccesses:
		p.link.access.maySend = true
	case *wire.AccessesSafe:
		p.dropAccesses(min(m.Through, p.link.access.sent))
	case *wire.AskLog:
		p.send(&wire.LogSegments{Segments: p.accessLog.shelf.Gather(m.Wanted, wire.LogBatchBytes)})
		p.reportAccessLog(false) // it may have found some damaged
	case *wire.LogSegments:
		full := p.id.retired
		spare := max(0, p.free(event.Span{})-p.room()/16) // that much is kept for copies of new writes
		limit := min(p.cfg.Budget/accessLogShare, p.accessLog.shelf.Bytes()+spare)
		for _, segment := range m.Segments {
			full = full || !p.accessLog.shelf.Add(segment, limit)
		}
		p.reportAccessLog(full)
	}
}

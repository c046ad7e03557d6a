package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

const essentialKind = "allergy"

// A leader hosts one run of the server.
type leader struct {
	process
	machine     *machine
	core        *server.Server
	links       map[server.Conn]*link
	lastConn    server.Conn
	term        event.Term // the last that it opened
	durableTerm event.Term
	opened      time.Duration // when it last began to lead
	roll        rollCall
	tiny        bool // it has stamped while it knew of too few phones to make a write safe
	checked     claimKey
	borneOut    []checkpoint.Name // the checkpoints that have been held to the record
	read        map[event.Entity]reading
	fuse        int // if positive, it dies after so many more messages
	burnt       func()
	wakings     []time.Duration // the end of each long freeze
	hadPhones   bool
	staysUntil  time.Duration // it yields to nobody before then
}

func (m *machine) lead(founding bool) {
	w := m.world
	w.logf("%s leads", m.name)
	l := &leader{process: process{world: w, disk: m.disk}, machine: m, links: map[server.Conn]*link{}, read: map[event.Entity]reading{}}
	var earlierKeys directory.Keys
	for kit := m.id.Cert.Lineage.Changes() - 1; kit >= 0; kit-- {
		earlierKeys = append(earlierKeys, directory.Key{byte(kit)})
	}
	l.core = must(server.Open(m.disk, m.fileCache, server.Config{
		Identity: m.id, New: founding, Addresses: []string{"https://" + m.name}, PageSize: w.pageSize, NoCustody: w.noCustody,
		Essential: []string{essentialKind}, SyncPeriod: w.syncPeriod, Workers: 1 + w.dice.IntN(3), Random: w.keys,
		Disk: fmt.Sprintf("%p", m.disk), Care: care{spellings: w.spellings}, Recent: recent, PartBytes: w.partBytes, HandoverKeys: w.handoverKeys(m.id.Cert.Lineage),
		ClosePageAfter: w.day, Topics: topicsOf,
		Dealer:       dealer.Back(trust.MostKitChanges - m.id.Cert.Lineage.Changes()),
		DirectoryKey: directory.Key{byte(m.id.Cert.Lineage.Changes())}, EarlierDirectoryKeys: earlierKeys,
	}, l.now()))
	m.leader = l
	l.drain = l.act
	l.thawed = l.woke
	l.fed()
}

func (l *leader) now() clock.Now { return l.world.clock(l.machine.offset) }

// committed is the server as a host's reader sees it, with all that it has stamped committed.
func (l *leader) committed() *server.Server {
	l.core.Commit()
	return l.core
}

func (l *leader) tick() {
	l.core.Tick(l.now())
	l.fed()
}

func (l *leader) accept(k *link, binding []byte) {
	l.links[k.conn] = k
	l.core.Accept(l.now(), k.conn, binding)
}

func (l *leader) receive(k *link, data []byte) {
	switch {
	case l.links[k.conn] == nil:
	case data == nil:
		l.close(k)
	default:
		k.noteHeard(data)
		l.core.Receive(l.now(), k.conn, data)
		l.fed()
		l.fuse--
		if l.fuse == 0 {
			l.burnt()
		}
	}
}

func (l *leader) close(k *link) {
	delete(l.links, k.conn)
	k.down.send(nil)
	l.core.Closed(l.now(), k.conn)
	l.fed()
}

func (l *leader) closeAll() {
	for _, conn := range slices.Sorted(maps.Keys(l.links)) {
		l.close(l.links[conn])
	}
}

// act sends urgent messages ahead of durable ones, and lets jobs start and finish in any order.
func (l *leader) act() {
	w := l.world
	out := l.core.Drain(l.now())
	term := l.core.Term()
	l.followTerm(term)
	l.tiny = l.tiny || l.core.Version() > 0 && l.core.Roster().Phones() < event.SafeCopies
	l.checkDown(out)
	l.send(out.Urgent, true)
	if len(out.Durable) > 0 || term != l.durableTerm || l.disk.Dirty() {
		l.whenSynced(func(synced bool) {
			l.send(out.Durable, synced)
			if synced {
				l.durableTerm = term
			}
		})
	}
	for _, job := range out.Jobs {
		l.after(w.upTo(w.work), func() {
			finish := job()
			l.after(w.upTo(w.work), func() { finish(); l.fed() })
		})
	}
	if !l.machine.stranger && w.dice.IntN(4) == 0 {
		w.record.Fail(l.checkStanding())
	}
}

// send ends a link that has missed a message, since it must carry no later one.
func (l *leader) send(sends []server.Send, ok bool) {
	for _, s := range sends {
		k := l.links[s.Conn]
		if k != nil && ok && s.Data != nil {
			k.down.send(s.Data)
		}
		if k != nil && (s.Close || !ok) {
			l.close(k)
		}
	}
}

// dealer gives the phones their keys, as a real server does. It is that of the last kit that a site can have.
var dealer = func() (latest *unlock.Dealer) {
	for changes := range trust.MostKitChanges + 1 {
		next := unlock.NewDealer([32]byte{1, byte(changes)})
		next.Earlier = latest.WithEarlier()
		latest = next
	}
	return latest
}()

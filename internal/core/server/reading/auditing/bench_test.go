package auditing

import (
	"math"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// longLog is that of 5,000 connected phones, with four blocks in each of 450 terms.
func longLog() *Log {
	const phones = 5000
	disk := memstore.New()
	table := clients.NewTable(roster.Load(disk, trust.Key{}), false)
	for i := range event.PhoneID(phones) {
		h := table.Phone(roster.Member{Line: i + 1, Phone: i + 1})
		h.Counted, h.Ready, h.Session = true, true, &clients.Session{Client: h, Fenced: true}
	}
	log := New(disk, table, sitetime.NewClock(clock.Now{}, 0), []trust.SharedKey{{1}})
	for i := range uint32(450 * 4) {
		span := event.Span{Term: event.NewTerm(1+i/4, 1), From: 1 + i%4*blockEntries, To: (1 + i%4) * blockEntries}
		log.shelf().Add(access.Segment{Label: access.Label{Span: span, Block: span.From}}, math.MaxInt64)
		for n := range uint32(Copies) {
			p := log.peers.Of(table.All[(i*Copies+n)%phones])
			p.held = p.held.Extend(span)
		}
	}
	return log
}

// BenchmarkTend times a round with one new entry, and one that also counts every copy.
func BenchmarkTend(b *testing.B) {
	for name, apart := range map[string]time.Duration{"usual": tendEvery, "recounting": recountEvery} {
		b.Run(name, func(b *testing.B) {
			log, now := longLog(), time.Duration(0)
			for b.Loop() {
				now += apart
				log.Note(access.Entry{Action: access.OpenedChart})
				log.Tend(now, event.NewTerm(500, 1), func() bool { return false }, func(*clients.Session, wire.Message) {})
			}
		})
	}
}

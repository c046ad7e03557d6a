package syncs

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A recorder is a Syncer's host. Nothing in its lanes is ever sent.
type recorder struct{ ended int }

func (*recorder) Send(*clients.Session, *wire.Plan)               {}
func (*recorder) SendCounts(*clients.Session, event.Spans, int64) {}

func (r *recorder) End(*clients.Session, *wire.Synced) { r.ended++ }
func (*recorder) Standing() string                     { return "" }
func (*recorder) Listened() time.Duration              { return time.Hour }

// newSyncer has one page of an earlier term, and one phone that has asked to sync.
func newSyncer(t *testing.T) (*Syncer, *recorder, *clients.Session) {
	s, host, sessions := newSyncerOf(t, 1, "ann")
	return s, host, sessions[0]
}

func newSyncerOf(t *testing.T, pages int, phones ...string) (_ *Syncer, _ *recorder, sessions []*clients.Session) {
	h := historytest.New(t, phones...)
	host := &recorder{}
	table := clients.NewTable(h.Roster, false)
	transfers := transfer.New(nil)
	cfg := Config{Host: host, Clock: sitetime.NewClock(clock.Now{Wall: 1.8e12}, 0), History: h.History, Period: time.Minute}
	cfg.Compactor = compaction.New(h.History, 1)
	cfg.Accounts = sharebook.NewAccounts(cfg.Clock, h.History, table, cfg.Compactor, host)
	cfg.Lanes = delivery.NewLanes(nil, cfg.Clock, transfers, h.History, 1)
	cfg.Sealer = delivery.NewSealer(h.History, table, h.Signer().Secret)
	cfg.Replicator = replication.New(cfg.Clock, h.History, table, cfg.Lanes, cfg.Sealer, transfers)
	cfg.Large = sharebook.NewLarge(cfg.Accounts, cfg.Replicator, cfg.Lanes, cfg.Sealer)
	cfg.Shares = sharebook.NewShares(cfg.Large, nil)
	for range pages {
		h.Hold(h.Seal(h.Stamp(256), run.Page))
	}
	s := New(cfg)
	for _, m := range h.Roster.Members() {
		c := &clients.Session{Client: table.Phone(m), Peer: &transfer.Peer{}, Fenced: true}
		s.Ask(c, &wire.Appetite{Room: 1 << 20, MaxAge: 1 << 40})
		sessions = append(sessions, c)
	}
	return s, host, sessions
}

func TestAPhoneGetsItsPagesOnceTheRebuildIsOver(t *testing.T) {
	s, host, c := newSyncer(t)
	s.Serve(func() bool { return true })
	if host.ended > 0 || !s.Lanes.Idle(c, delivery.Routine) {
		t.Fatal("the phone synced during a rebuild")
	}
	s.Serve(func() bool { return false })
	if host.ended != 1 || s.Lanes.Idle(c, delivery.Routine) {
		t.Errorf("%d syncs have ended, or nothing was queued", host.ended)
	}
}

func TestASyncCountsOnlyOnceThePhoneHasReportedItsEnd(t *testing.T) {
	s, _, c := newSyncer(t)
	s.Serve(func() bool { return false })
	if covered := s.LastSync(c.Client).Covered; len(covered) > 0 {
		t.Fatalf("the phone is taken to have %v already", covered)
	}
	s.Ended(c)
	if n := s.LastSync(c.Client).Covered.Len(); n != 256 {
		t.Fatalf("its sync covered %d entries", n)
	}
	s.Ask(c, &wire.Appetite{Room: 1 << 20})
	s.Serve(func() bool { return false })
	s.Reset(c)
	if covered := s.LastSync(c.Client).Covered; len(covered) > 0 {
		t.Errorf("its last sync is still taken to be %v, though it may have finished another", covered)
	}
}

package syncs

import (
	"testing"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/compaction"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/history/historytest"
	"lifeboat/internal/core/keeping"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/core/sitetime"
	"lifeboat/internal/core/transfer"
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
	h := historytest.New(t, "ann")
	host := &recorder{}
	table := clients.NewTable(h.Roster, false)
	transfers := transfer.New(nil)
	cfg := Config{Host: host, Clock: sitetime.NewClock(clock.Now{Wall: 1.8e12}, 0), History: h.History, Period: time.Minute}
	cfg.Compactor = compaction.New(h.History, 1)
	cfg.Accounts = keeping.NewAccounts(cfg.Clock, h.History, table, cfg.Compactor, host)
	cfg.Lanes = delivery.NewLanes(nil, cfg.Clock, transfers, h.History, 1)
	cfg.Sealer = delivery.NewSealer(h.History, table, h.Signer().Secret)
	cfg.Replicator = replication.New(cfg.Clock, h.History, table, cfg.Lanes, cfg.Sealer, transfers)
	cfg.Large = keeping.NewLarge(cfg.Accounts, cfg.Replicator, cfg.Lanes, cfg.Sealer)
	cfg.Shares = keeping.NewShares(cfg.Large, nil)
	h.Hold(h.Seal(h.Stamp(256), run.Page))
	c := &clients.Session{Client: table.Phone(h.Roster.Members()[0]), Peer: &transfer.Peer{}, Fenced: true}
	s := New(cfg)
	s.Ask(c, &wire.Appetite{Room: 1 << 20})
	return s, host, c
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
	s.Cut(c)
	if covered := s.LastSync(c.Client).Covered; len(covered) > 0 {
		t.Errorf("its last sync is still taken to be %v, though it may have finished another", covered)
	}
}

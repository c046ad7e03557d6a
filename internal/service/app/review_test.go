package app

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/handover"
	"lifeboat/internal/service/rescue/bundle"
)

// A crew is four phones of one ward, which has the patient P-1.
type crew struct {
	*testSite
	amal   offline
	others []offline
}

func withCrew(t *testing.T, test func(*testing.T, *crew)) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		c := &crew{s, s.enrol("amal", "A"), []offline{s.enrol("bea", "A"), s.enrol("chen", "A"), s.enrol("dara", "A")}}
		c.amal.write("P-1", "register", `"body":{"name":"Omar","ward":"A"}`)
		c.work(time.Minute)
		test(t, c)
	})
}

func (c *crew) work(d time.Duration) { useAll(d, append(c.others, c.amal)...) }

// outOfReach has amal do something in a dead spot, and then close her app.
func (c *crew) outOfReach(do func(offline)) {
	c.amal.Close()
	a := openOffline(c.t, c.amal.records, c.amal.cache)
	do(a)
	a.Close()
}

func (c *crew) returns() {
	c.amal = c.open(Config{Store: c.amal.records, Cache: c.amal.cache})
	c.work(30 * time.Second)
}

func (c *crew) operate(act func(*server.Server) error) {
	c.do(func(srv *server.Server) { must(0, act(srv)) })
	c.work(time.Minute)
}

// heldDischarge is one that amal recorded before she heard that her phone was a reader's.
func (c *crew) heldDischarge() (id event.ID) {
	c.outOfReach(func(a offline) { id = a.write("P-1", "discharge", `"body":{"outcome":"home"}`) })
	c.do(func(srv *server.Server) { must(0, srv.ChangeRole("amal", roster.RoleReader)) })
	c.returns()
	return id
}

func (a offline) inboxText() string {
	var texts []string
	for _, n := range ask[[]Notice](a, "inbox", "null") {
		texts = append(texts, english.Of(n.Text))
	}
	return strings.Join(texts, " | ")
}

func TestAHeldWriteKeepsAPhoneFromRetiringUntilItIsAccepted(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		id := c.heldDischarge()
		ask[any](c.amal, "dismiss", fmt.Sprintf("%q", id))
		c.operate(func(srv *server.Server) error { return srv.Retire("amal") })
		if ask[Status](c.amal, "status", "null").Retired || !strings.Contains(c.amal.inboxText(), "Do not record it again") {
			t.Fatalf("it has %d writes, and says %q", len(c.amal.outbox()), c.amal.inboxText())
		}
		c.operate(func(srv *server.Server) error { return srv.AcceptEvents([]event.ID{id}) })
		if !ask[Status](c.amal, "status", "null").Retired {
			t.Error("it has not retired")
		}
	})
}

func TestAnAcceptedWriteIsSavedWithNoRestart(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		id := c.heldDischarge()
		c.operate(func(srv *server.Server) error { return srv.AcceptEvents([]event.ID{id}) })
		if state := c.amal.chartOf("P-1").States[id]; state != event.Safe || len(c.amal.outbox()) > 0 {
			t.Errorf("it is %s, and the inbox says %q", state, c.amal.inboxText())
		}
	})
}

func TestARejectedWriteCountsOnlyIfItIsAcceptedAfterAll(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		id := c.heldDischarge()
		c.operate(func(srv *server.Server) error { return srv.RejectEvents([]event.ID{id}) })
		for range 2 {
			if !slices.Equal(c.amal.boardKeys(), []string{"P-1"}) || !strings.Contains(c.amal.inboxText(), "was rejected") {
				t.Fatalf("the board has %v, and the inbox says %q", c.amal.boardKeys(), c.amal.inboxText())
			}
			c.amal.Close()
			c.returns()
		}
		c.operate(func(srv *server.Server) error { return srv.AcceptEvents([]event.ID{id}) })
		if keys := c.amal.boardKeys(); len(keys) > 0 || c.amal.chartOf("P-1").States[id] != event.Safe {
			t.Errorf("once it is accepted, the board has %v", keys)
		}
	})
}

func TestRescueAndHandoverFilesHaveAHeldWrite(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		id := c.heldDischarge()
		var b bundle.Bundle
		var file bytes.Buffer
		c.amal.host.Do(func(p *phone.Phone, now clock.Now) {
			b = bundle.Of(p)
			must(handover.Write(&file, p, now))
		})
		var handed []event.Event
		opened := must(handover.Open(&file, b.Site, func(l handover.Lock) (handover.FileKey, error) {
			return l.Unlock(c.cfg.HandoverKeys, c.root)
		}))
		must(0, opened.Each(func(r handover.Record) error { handed = append(handed, r.Writes...); return nil }))
		if len(b.Outbox) != 1 || len(handed) != 1 || handed[0].ID != id {
			t.Errorf("they have %v and %v", b.Outbox, handed)
		}
	})
}

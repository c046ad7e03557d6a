package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// logged is the different entries of the server's access log.
func (s *site) logged() map[access.Entry]bool {
	all := map[access.Entry]bool{}
	s.server.AccessLog().Each(func(entries []access.Entry) {
		for _, e := range entries {
			all[e] = true
		}
	})
	return all
}

func (s *site) openCharts(h handset, from, to int) {
	for i := from; i < to; i++ {
		h.LogReading(s.now, access.OpenedChart, event.Entity{Type: "patient", Key: fmt.Sprint("P-", i)}, "")
	}
}

// keysWith lists a phone's records that have a prefix.
func keysWith(h handset, prefix string) (keys []string) {
	for key := range h.disk.List() {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestTheAccessLogOutlivesTheServerAndThePhoneThatMadeIt(t *testing.T) {
	s, phones := withRoles(t, strings.Fields("a b c d e f g"), "driver", "cook")
	s.allergy(phones[1])
	reader := phones[0]
	const readings = 17_000 // more than one block
	s.putAway(reader)
	s.openCharts(reader, 0, 300)
	s.openCharts(reader, 0, 300)
	s.server.OnBehalfOf("lab", func(srv *server.Server) {
		for i := 300; i < readings; i++ {
			srv.LogReading(access.OpenedChart, event.Entity{Type: "patient", Key: fmt.Sprint("P-", i)}, "")
		}
	})
	s.wake(reader)
	s.run(90 * time.Second)
	if log := s.server.AccessLog(); len(s.logged()) != readings || log.Unsafe+len(keysWith(reader, "plog")) > 0 {
		t.Fatalf("the log has %d entries, of which %d are unsafe and %d still on their phone", len(s.logged()), log.Unsafe, len(keysWith(reader, "plog")))
	}
	want := s.logged()
	s.replace()
	s.passes = func(m wire.Message) bool {
		if _, isLog := m.(*wire.AskLog); isLog && s.server.Status().State == server.Rebuilding {
			t.Error("the log was asked for during the rebuild")
		}
		return true
	}
	s.wake(phones[auditing.Copies-1:]...)
	s.run(30 * time.Second)
	got := s.logged()
	for e := range want {
		if !got[e] {
			t.Fatalf("with five phones gone, the log has %d of %d entries, and lacks %+v", len(got), readings, e)
		}
	}
	if st := s.server.Status(); st.Events > 1 || s.server.AccessLog().Missing > 0 {
		t.Errorf("the history has %d events, and the log lacks %d", st.Events, s.server.AccessLog().Missing)
	}
}

func TestAPhoneKeepsItsEntriesUntilThreePhonesHoldThem(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.putAway(phones[2])
	for n := 1; n <= 2; n++ {
		s.openCharts(phones[0], 0, n)
		s.run(10 * time.Second)
		if len(s.logged()) != n || len(keysWith(phones[0], "plog")) != n {
			t.Fatalf("of %d entries the server has %d, and the phone %d", n, len(s.logged()), len(keysWith(phones[0], "plog")))
		}
	}
	s.wake(phones[2])
	s.run(10 * time.Second)
	if left := len(keysWith(phones[0], "plog")); left > 0 {
		t.Errorf("the phone still has %d", left)
	}
}

func TestAnAlteredPartOfTheLogIsCountedAsMissingUntilASoundCopyComes(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.openCharts(phones[0], 0, 5)
	s.run(10 * time.Second)
	for _, h := range phones[:2] {
		for _, key := range keysWith(h, "L") {
			h.disk.Put(key, []byte("nobody read anything at all, at any time"))
		}
	}
	s.replace()
	s.wake(phones[:2]...)
	s.run(20 * time.Second)
	if missing := s.server.AccessLog().Missing; missing != 5 || len(s.logged()) > 0 {
		t.Errorf("%d entries are missing, and %d believed", missing, len(s.logged()))
	}
	s.wake(phones[2])
	s.run(10 * time.Second)
	if missing := s.server.AccessLog().Missing; missing > 0 || len(s.logged()) != 5 {
		t.Errorf("%d entries are missing, and %d here", missing, len(s.logged()))
	}
}

func TestOnlyANamedCarerWithTheirPINOpensANoteWithoutAReason(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer("Amal", "1234", s.random)), must(roster.NewCarer("Bea", "5678", s.random))}))
	s.run(time.Second)
	p := phones[0]
	s.putAway(p)
	w := noteBy(`{"text":"assaulted","for":["Amal"]}`)
	w.Kind = restricted.Kind
	e, _ := p.OwnWrite(must(p.Write(s.now, w)))
	opens := func(reason string) bool {
		body, err := p.OpenNote(s.now, &e, reason)
		return !errors.Is(err, restricted.ErrReasonNeeded) && strings.Contains(string(body), "assaulted")
	}
	p.UseWithoutPIN(s.now, "Amal")
	if opens("") {
		t.Error("it opens for whoever types a carer's name")
	}
	check(t, p.SignIn(s.now, "Bea", "5678"))
	if opens(" . ") || !opens("unconscious") {
		t.Error("it should open for another carer only with a reason")
	}
	check(t, p.SignIn(s.now, "Amal", "1234"))
	if !opens("") {
		t.Error("it does not open for the carer whom it names")
	}
	s.wake(p)
	s.run(10 * time.Second)
	openings := map[string]bool{}
	for entry := range s.logged() {
		if entry.Chart == e.Entities[0] {
			openings[fmt.Sprint(entry.Actor.Name, " ", entry.Action, strings.TrimPrefix(entry.Detail, e.ID.String()))] = true
		}
	}
	if got, want := fmt.Sprint(openings), "map[Amal opened_note:true Bea overrode_note: unconscious:true]"; got != want {
		t.Errorf("the log has %s, want %s", got, want)
	}
}

func TestANoteThatIsSentAgainAfterAChangeOfKitIsOneEvent(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer("Amal", "1234", s.random))}))
	w := noteBy(`{"text":"assaulted"}`)
	w.Kind = restricted.Kind
	first := must(s.server.Submit("key", w))
	s.run(2 * time.Second)
	later := unlock.NewDealer([32]byte{8})
	later.Earlier, s.cfg.Dealer = []*unlock.Dealer{s.cfg.Dealer}, later
	s.replace()
	s.wake(phones...)
	s.run(5 * time.Second)
	if again, err := s.server.Submit("key", w); err != nil || again != first || len(s.server.Roster().NoteKeys()) != 2 {
		t.Errorf("%s was sent again as %s, with %d keys: %v", first, again, len(s.server.Roster().NoteKeys()), err)
	}
}

func TestPhonesThatConnectOnlyForAMomentHandOverKeepAndReturnTheAccessLog(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.run(5 * time.Second)
	s.putAway(phones...)
	callEach := func() {
		for _, h := range phones {
			s.run(2 * time.Second)
			s.connect(h.Phone)
			s.run(200 * time.Millisecond)
			s.putAway(h)
		}
	}
	s.openCharts(phones[0], 0, 5)
	callEach()
	if unsafe := s.server.AccessLog().Unsafe; len(s.logged()) != 5 || unsafe > 0 {
		t.Fatalf("the log has %d entries, of which %d are unsafe", len(s.logged()), unsafe)
	}
	s.replace()
	callEach()
	callEach()
	if len(s.logged()) != 5 {
		t.Errorf("%d entries have come back", len(s.logged()))
	}
}

func TestTheAccessLogOutlivesTheRetirementOfEveryPhoneThatHeldIt(t *testing.T) {
	names := strings.Fields("a b c d e f")
	s, leavers := withRoles(t, names)
	s.allergy(leavers[0])
	s.openCharts(leavers[0], 0, 5)
	s.run(10 * time.Second)
	newcomers := s.join("w", "x", "y", "z")
	for _, name := range names {
		check(t, s.server.Retire(name))
	}
	for waited := 0; s.server.Roster().Phones() > len(newcomers); waited++ {
		if s.run(100 * time.Millisecond); waited == 300 {
			t.Fatalf("they have not all retired; pending: %q", s.server.Status().Pending)
		}
	}
	s.replace()
	s.wake(newcomers...)
	s.run(20 * time.Second)
	if len(s.logged()) != 5 {
		t.Errorf("%d of 5 entries have come back", len(s.logged()))
	}
}

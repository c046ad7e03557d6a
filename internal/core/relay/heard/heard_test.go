package heard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A site is three phones, and any number of tables that share a clock.
type site struct {
	key     trust.Key
	roster  *roster.Roster
	secrets []trust.Secret
	now     clock.Now
	tables  []*Table
}

func newSite() *site {
	random := rand.NewChaCha8([32]byte{1})
	server := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
	s := &site{key: server.Site, roster: roster.Load(memstore.New(), server.Site), now: clock.Now{Wall: 1_800_000_000_000}}
	record := func(c roster.Change) { must(0, s.roster.Append(1<<32|4, server.Secret, c)) }
	record(roster.Change{Open: &roster.Opening{Cert: server.Cert}})
	for i := range 3 {
		s.secrets = append(s.secrets, must(trust.NewSecret(random)))
		record(roster.Change{Enrol: &roster.Enrolment{Key: s.secrets[i].Key(), Name: fmt.Sprint(i), Early: true}})
	}
	return s
}

func (s *site) table() *Table {
	t := New(s.key, s.roster)
	t.Advance(s.now)
	s.tables = append(s.tables, t)
	return t
}

func (s *site) relay() *Table {
	t := s.table()
	t.Watch()
	return t
}

// pass lets time go by, in which some relays run.
func (s *site) pass(d time.Duration, running ...*Table) {
	for ; d > 0; d -= time.Second {
		s.now.Mono, s.now.Wall = s.now.Mono+time.Second, s.now.Wall+1000
		for _, t := range s.tables {
			if t.Advance(s.now); slices.Contains(running, t) {
				t.Watch()
			}
		}
	}
}

func (s *site) id(phone int) event.PhoneID { return roster.IDOf(s.secrets[phone].Key()) }

func (s *site) row(phone int, number uint64, putAway bool) post.Row {
	return post.Row{Phone: s.id(phone), Number: number, PutAway: putAway}.Signed(s.key, s.secrets[phone])
}

// state has a phone give a table its own row.
func state(to *Table, row post.Row) {
	m := &wire.Table{Entries: []wire.Entry{{Phone: row.Phone, Row: &row, Number: row.Number, Heard: 1}}}
	must(0, to.Merge(&Exchange{}, Peer{Phone: row.Phone}, m))
}

// tell sends a whole table over a new link, through its encoding.
func tell(from, to *Table, relays bool) {
	for _, m := range from.News(&Exchange{}, Peer{}, Offer{Phones: from.Everyone(), Relays: relays}) {
		must(0, to.Merge(&Exchange{}, Peer{}, must(wire.Decode(wire.Encode(m))).(*wire.Table)))
	}
}

// A reader is in touch with nobody.
type reader struct{ lacks bool }

func (reader) InTouch(roster.Member) bool { return false }
func (r reader) Has(post.Row) bool        { return !r.lacks }

func (s *site) excuses(t *Table, phone int) bool {
	m, _ := s.roster.Member(s.id(phone))
	return len(t.Silences([]roster.Member{m}, reader{}, s.now.Wall)) == 0
}

func TestOnlyAPhonesOwnNewestRowExcusesIt(t *testing.T) {
	s := newSite()
	relay, forged := s.relay(), s.row(1, 9, true)
	forged.Phone = s.id(0)
	for i, step := range []struct {
		row     post.Row
		excused bool
	}{
		{forged, false}, {s.row(0, 2, true), true}, {s.row(0, 3, false), false},
		{s.row(0, 2, true), false}, {s.row(0, 3, true), false}, {s.row(0, 4, true), true}, {s.row(0, 4, false), false},
	} {
		if state(relay, step.row); s.excuses(relay, 0) != step.excused {
			t.Errorf("after row %d, it is excused: %v", i, !step.excused)
		}
	}
}

func TestARowThatAHubLeavesOutStillEndsAnEarlierOnesExcuse(t *testing.T) {
	s := newSite()
	hub, staleHub, app := s.relay(), s.relay(), s.table()
	follow := func(hub *Table) (rows int) {
		for _, m := range hub.News(&Exchange{}, Peer{}, Offer{Phones: hub.Everyone(), Relays: true, Abridge: true}) {
			must(0, app.Merge(&Exchange{}, Peer{Followed: true}, m))
			rows += len(slices.DeleteFunc(m.Entries, func(e wire.Entry) bool { return e.Row == nil }))
		}
		return rows
	}
	state(staleHub, s.row(0, 1, true))
	state(hub, s.row(0, 2, false))
	if follow(staleHub); !s.excuses(app, 0) {
		t.Fatal("a phone that is put away is not excused")
	}
	if rows := follow(hub); rows > 0 || s.excuses(app, 0) {
		t.Errorf("once it is in use, %d rows are sent, and it is excused: %v", rows, s.excuses(app, 0))
	}
	if follow(staleHub); s.excuses(app, 0) {
		t.Error("its earlier row excuses it again")
	}
	state(hub, s.row(0, 3, true))
	if follow(hub); !s.excuses(app, 0) {
		t.Error("its next row does not")
	}
}

func TestAPhoneIsNotExcusedToAReaderThatLacksItsWrites(t *testing.T) {
	s := newSite()
	relay := s.relay()
	state(relay, s.row(0, 1, true))
	if got := relay.Silences(s.roster.Members()[:1], reader{lacks: true}, s.now.Wall); len(got) != 1 || got[0].Name != "0" {
		t.Errorf("the silences are %+v", got)
	}
}

func TestAGapInTheWatchEndsEveryExcuseUnlessAnotherRelayCoveredIt(t *testing.T) {
	s := newSite()
	server, hub, member := s.relay(), s.relay(), s.relay()
	state(server, s.row(0, 1, true))
	tell(server, hub, true)
	tell(server, member, true)
	if s.pass(LongestGap, hub, member); !s.excuses(server, 0) {
		t.Error("a short gap ends the excuse")
	}
	s.pass(time.Hour, hub, member)
	if s.pass(time.Second, server, hub, member); s.excuses(server, 0) {
		t.Error("a long one does not")
	}
	if tell(member, server, false); s.excuses(server, 0) {
		t.Error("a phone that is no relay vouches for another")
	}
	if tell(hub, server, true); !s.excuses(server, 0) {
		t.Error("the hub's watch does not count")
	}
}

func TestARelayThatLosesSeveralPhonesInUseAndHearsNoOtherKeepsNoWatch(t *testing.T) {
	for inUse, deaf := range []bool{false, false, true} {
		s := newSite()
		relay := s.relay()
		for phone := range 3 {
			state(relay, s.row(phone, 1, phone >= inUse))
		}
		if s.pass(time.Minute, relay); s.excuses(relay, 2) == deaf {
			t.Errorf("with %d in use, a phone that was put away is excused: %v", inUse, deaf)
		}
	}
}

func TestAFollowerLearnsOfItsRelaysGap(t *testing.T) {
	s := newSite()
	relay, follower := s.relay(), s.table()
	var up, down Exchange
	exchange := func() (messages int) {
		for _, m := range relay.News(&down, Peer{}, Offer{Phones: relay.Everyone(), Relays: true}) {
			must(0, follower.Merge(&up, Peer{Followed: true}, m))
			messages++
		}
		for _, m := range follower.News(&up, Peer{Followed: true}, Offer{Phones: relay.Everyone(), Relays: true}) {
			must(0, relay.Merge(&down, Peer{}, m))
			messages++
		}
		return messages
	}
	state(relay, s.row(0, 1, true))
	if exchange(); !s.excuses(follower, 0) || exchange() > 0 {
		t.Error("the follower lacks the row, or two tables that agree still talk")
	}
	relay.Lapse()
	s.pass(time.Second, relay)
	if exchange(); s.excuses(follower, 0) || s.excuses(relay, 0) || exchange() > 0 {
		t.Error("the excuse outlives the gap, or the tables do not settle")
	}
}

func TestAStoredTableExcusesOnlyAfterAShortRestart(t *testing.T) {
	for gone, excused := range map[time.Duration]bool{10 * time.Second: true, time.Minute: false, -3 * time.Hour: false} {
		s, disk := newSite(), memstore.New()
		relay := s.relay()
		state(relay, s.row(0, 1, true))
		state(relay, s.row(1, 1, true))
		for range 100 {
			s.pass(time.Second, relay)
			relay.Save(disk)
		}
		state(relay, s.row(1, 2, false))
		relay.Save(disk)
		s.now = clock.Now{Wall: s.now.Wall + gone.Milliseconds()}
		restarted := s.table()
		restarted.Load(disk)
		if restarted.Watch(); s.excuses(restarted, 0) != excused || s.excuses(restarted, 1) {
			t.Errorf("after %v, it excuses the phone that was put away: %v, and the one in use: %v", gone, !excused, s.excuses(restarted, 1))
		}
	}
}

func TestAPhoneThatStatesAnOldRowIsFoundOut(t *testing.T) {
	s, x := newSite(), &Exchange{}
	relay, old := s.relay(), s.row(0, 1, false)
	state(relay, s.row(0, 5, true))
	must(0, relay.Merge(x, Peer{Phone: old.Phone}, &wire.Table{Entries: []wire.Entry{{Phone: old.Phone, Row: &old, Number: 1}}}))
	if !relay.Outdated(x, old.Phone) {
		t.Fatal("it is not")
	}
	if news := relay.News(x, Peer{}, Offer{Phones: []event.PhoneID{old.Phone}}); len(news) != 1 || news[0].Entries[0].Row.Number != 5 {
		t.Errorf("it is told %+v", news)
	}
}

func TestATableBeyondTheLimitsIsRefused(t *testing.T) {
	for name, m := range map[string]*wire.Table{
		"too many entries":      {Entries: make([]wire.Entry, wire.MaxEntries+1)},
		"an impossible record":  {Progress: &wire.Progress{Outside: make([]wire.Outside, 1)}},
		"too many of the API's": {Progress: &wire.Progress{Outside: make([]wire.Outside, mostOutside+1)}},
	} {
		if newSite().relay().Merge(&Exchange{}, Peer{}, m) == nil {
			t.Errorf("%s: taken", name)
		}
	}
}

func TestEveryRecordFromTheAPIIsNamedOrSettled(t *testing.T) {
	relay := newSite().relay()
	for seq := range uint32(3 * mostOutside) {
		relay.NoteProgress(wire.Progress{Outside: []wire.Outside{{Position: event.Position{Term: 1<<32 | 4, Seq: 1 + seq}}}})
	}
	if p := relay.Progress(); len(p.Outside) != mostOutside || p.Outside[0].Position.Seq != relay.Settled().Seq+1 {
		t.Errorf("%d are named, from %v, and %v is settled", len(p.Outside), p.Outside[0].Position, relay.Settled())
	}
}

func TestACallsAnswersGoBackTogetherUnlessOneIsLate(t *testing.T) {
	var calls Calls[string]
	var replies []string
	reply := func(now time.Duration) {
		calls.Reply(now, 0, func(_ string, m *wire.Confirmed) { replies = append(replies, fmt.Sprint(len(m.Answers), m.Awaited)) })
	}
	m := &wire.Confirm{Nonce: 7, Phones: []event.PhoneID{1, 2, 3}}
	if !calls.Open(0, "asker", m, m.Phones) || calls.Open(0, "another", m, m.Phones) {
		t.Fatal("a call is refused, or goes round again")
	}
	for _, phone := range []event.PhoneID{1, 1, 2, 4} {
		calls.Take(phone, 7, post.Answer{})
		reply(time.Millisecond)
	}
	calls.Take(3, 8, post.Answer{})
	reply(gatherFor)
	calls.Take(3, 7, post.Answer{})
	if reply(gatherFor + time.Millisecond); fmt.Sprint(replies) != fmt.Sprint([]string{fmt.Sprint(2, m.Phones[2:]), "1 []"}) {
		t.Errorf("the replies are %q", replies)
	}
}

func TestAnswersThatTrickleInTakeFewTurnsToGoBack(t *testing.T) {
	const callPeriod, step = 1300 * time.Millisecond, 50 * time.Millisecond
	var calls Calls[string]
	m := &wire.Confirm{Nonce: 7}
	for phone := range event.PhoneID(60) {
		m.Phones = append(m.Phones, phone)
	}
	calls.Open(0, "asker", m, m.Phones)
	replies, answers := 0, 0
	for n, phone := range m.Phones {
		calls.Take(phone, 7, post.Answer{})
		calls.Reply(time.Duration(n)*step, callPeriod, func(_ string, m *wire.Confirmed) { replies, answers = replies+1, answers+len(m.Answers) })
	}
	if replies > 4 || answers != len(m.Phones) {
		t.Errorf("%d answers went back in %d replies", answers, replies)
	}
}

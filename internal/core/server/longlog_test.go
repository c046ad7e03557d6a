package server_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

func largeSetting(edit int) *roster.Setting {
	return &roster.Setting{Name: "drugs", Value: fmt.Sprint(edit, strings.Repeat("x", roster.MaxSetting-10))}
}

// expectSendable passes a roster on from one blank holder to the next, in messages of the size that a link takes.
func expectSendable(t *testing.T, s *site, from *roster.Roster) {
	t.Helper()
	for range 2 {
		to := roster.Load(memstore.New(), s.root.Key())
		for _, m := range wire.Rosters(from.Beyond(nil)) {
			if size := len(pack.Encode(m)); size >= wire.MaxMessage {
				t.Fatalf("a message has %d bytes, which no replacement could be sent", size)
			}
			check(t, to.Merge(m.Pieces))
		}
		if to.Length() != from.Length() {
			t.Fatalf("%d records of %d came", to.Length(), from.Length())
		}
		from = to
	}
}

func TestSettingsCannotOutgrowAMessage(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	for edit := range 150 {
		check(t, s.server.Set("drugs", largeSetting(edit).Value))
	}
	if r := s.server.Roster(); len(r.Beyond(nil)) != len(r.Vector()) {
		t.Error("a term's log is in several pieces, so a phone could be welcomed to a part of it")
	}
	s.syncAll()
	if got := s.phones[0].Roster().Setting("drugs"); got != largeSetting(149).Value {
		t.Errorf("a phone has edit %.3s", got)
	}
	expectSendable(t, s, s.phones[0].Roster())
}

func TestALogThatAnEarlierReleaseLetGrowIsSentInPieces(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	for edit := range 150 {
		check(t, s.server.Roster().Append(s.server.Term(), s.cfg.Identity.Secret, roster.Change{Set: largeSetting(edit)}))
	}
	expectSendable(t, s, roster.Load(s.store, s.root.Key()))
}

func TestARecordThatNoMessageCouldCarryIsRefused(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	before := s.server.Roster().Length()
	if err := s.server.AddAddress("https://" + strings.Repeat("a", wire.MaxMessage)); err == nil || s.server.Roster().Length() != before {
		t.Errorf("the answer is %v, and the roster gained %d records", err, s.server.Roster().Length()-before)
	}
}

func TestAnActThatWasStrandedOnAPhoneReachesTheServer(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	check(t, s.server.Set("drugs", "first"))
	s.syncAll()
	keys := slices.Sorted(maps.Keys(s.stores[0].List()))
	damaged := keys[slices.Index(keys, "tn")-1] // the roster's last piece, which its count follows
	s.unplug(s.phones[1])
	s.unplug(s.phones[2])
	check(t, s.server.Set("drugs", "second"))
	s.run(time.Second)
	s.replaceFor(s.phones[1:]...)
	s.run(3 * time.Second)
	s.stores[0].Put(damaged, nil)
	s.phones[0] = must(phone.Open(s.stores[0], phone.Config{Random: s.random}))
	s.connect(s.phones[0])
	if s.run(3 * time.Second); s.server.Roster().Setting("drugs") != "second" {
		t.Errorf("the server has %q, and the phone %q", s.server.Roster().Setting("drugs"), s.phones[0].Roster().Setting("drugs"))
	}
}

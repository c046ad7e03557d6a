package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/storage/store/memstore"
)

// sevenPhones is a site whose last three phones are about to be lost.
func sevenPhones(t *testing.T) *site {
	s := newSite(t, server.Config{PageSize: 64, SyncPeriod: 20 * time.Second}, make([]phone.Config, 7)...)
	s.write(7)
	s.syncAll()
	s.syncAll() // for a checkpoint to reach the phones
	return s
}

var lastThree = []string{"phone-4", "phone-5", "phone-6"}

// comeBack connects the first few phones to a server that has just started.
func (s *site) comeBack(phones int) {
	s.connect(s.phones[:phones]...)
	s.run(5 * time.Second)
}

func (s *site) giveUp(names ...string) {
	must(0, s.server.WriteOffPhones(names, true))
	s.run(2 * time.Second)
}

func (s *site) expectBlindSpells(n int) {
	s.t.Helper()
	onServer, onPhone := s.server.Status().BlindSpells, s.phones[0].Roster().BlindSpells()
	if len(onServer) != n || fmt.Sprint(onServer) != fmt.Sprint(onPhone) {
		s.t.Fatalf("want %d blind spells; the server has %v, and a phone %v", n, onServer, onPhone)
	}
	for _, spell := range s.phones[0].Roster().BlindSpells() {
		if !slices.Contains(s.server.Status().Silences, silence.AfterOutage(spell.Until)) {
			s.t.Errorf("no dose is in doubt for the spell %v", spell)
		}
	}
}

func TestWhoseLossLeavesABlindSpell(t *testing.T) {
	stopFor := func(s *site, d time.Duration) {
		s.now.Mono, s.now.Wall = s.now.Mono+d, s.now.Wall+d.Milliseconds()
		s.restart()
	}
	for name, c := range map[string]struct {
		before func(*site) // the last three phones are written off after it
		spells int
	}{
		"a replacement has not heard three": {func(s *site) { s.replace(); s.comeBack(4) }, 1},
		"it has not heard two":              {func(s *site) { s.replace(); s.comeBack(5) }, 0},
		"it has restarted since":            {func(s *site) { s.replace(); s.comeBack(4); s.restart(); s.comeBack(4) }, 1},
		"it restarted in mid-rebuild":       {func(s *site) { s.replace(); s.comeBack(1); s.restart(); s.comeBack(4) }, 1},
		"it heard them, and has restarted":  {func(s *site) { s.replace(); s.comeBack(7); s.restart(); s.comeBack(4) }, 0},
		"it has been replaced in its turn":  {func(s *site) { s.replace(); s.comeBack(4); s.syncAll(); s.replace(); s.comeBack(4) }, 2},
		"no server has stopped":             {func(*site) {}, 0},
		"the server restarted":              {func(s *site) { stopFor(s, 30*time.Second); s.comeBack(4) }, 0},
		"it was down for an hour":           {func(s *site) { stopFor(s, time.Hour); s.comeBack(4) }, 1},
		"it is back on an older disk": {func(s *site) {
			backup := s.store.Clone()
			s.write(7)
			s.syncAll()
			s.store, s.fileCache = backup, memstore.NewFileCache()
			s.restart()
			s.comeBack(4)
		}, 1},
		"one was written off before the server died": {func(s *site) { s.giveUp("phone-6"); s.replace(); s.comeBack(4) }, 0},
		"they had left before the server died": {func(s *site) {
			must(0, s.server.Set(roster.SettingAbsentAfter, "1m"))
			s.restart()
			s.comeBack(4)
			s.run(100 * time.Second)
			s.syncAll()
			s.replace()
			s.comeBack(4)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sevenPhones(t)
			c.before(s)
			if len(s.server.Status().BlindSpells) > 0 {
				t.Fatal("there is a spell before any phone is given up")
			}
			s.giveUp(lastThree...)
			s.expectBlindSpells(c.spells)
		})
	}
}

func TestABlindSpellLastsWhileThreePhonesAreGivenUpUnheard(t *testing.T) {
	s := sevenPhones(t)
	s.replace()
	s.comeBack(4)
	s.giveUp("phone-4", "phone-5")
	s.expectBlindSpells(0)
	must(0, s.server.Revoke("phone-6"))
	s.run(time.Second)
	s.expectBlindSpells(1)
	if except := s.expect(server.Whole, 7).Except; len(except) != event.SafeCopies+1 {
		t.Errorf("its exceptions are %q", except)
	}
	must(0, s.server.WriteOffPhone("phone-5", false))
	s.run(time.Second)
	s.expectBlindSpells(0)
	s.giveUp("phone-5")
	s.expectBlindSpells(1)

	s.restart()
	s.comeBack(4)
	s.expectBlindSpells(1)
	s.connect(s.phones[4]) // it would have had a copy of anything that the other two had
	s.run(3 * time.Second)
	s.expectBlindSpells(0)
}

func TestOnlyThePhonesThatHaveBeenSilentForLongAreListed(t *testing.T) {
	s := sevenPhones(t)
	s.restart()
	s.comeBack(5)
	s.run(time.Minute)
	s.syncAll()
	s.replace()
	s.comeBack(4)
	for silentFor, want := range map[time.Duration]int{0: 3, 50 * time.Second: 2, time.Hour: 0} {
		if phones := must(s.server.UnheardPhones(silentFor)); len(phones) != want {
			t.Errorf("silent for %v: %v", silentFor, phones)
		}
	}
	if s.server.WriteOffPhones([]string{"phone-6", "phone-7"}, true) == nil || len(s.server.Status().Unheard) != 3 {
		t.Error("a list with an unknown name was taken, in whole or in part")
	}
}

func TestABlindSpellGoesWithAnExportIntoEachLaterSite(t *testing.T) {
	s := sevenPhones(t)
	s.replace()
	s.comeBack(4)
	s.giveUp(lastThree...)
	s.expectBlindSpells(1)
	want := s.server.Status().BlindSpells
	for _, phones := range []int{3, 4} {
		text := strings.Join(s.exportLines(), "")
		s = s.successor(phones)
		s.importText(text)
		s.importText(text)
		s.syncAll()
		s.expectBlindSpells(1)
		if got := s.server.Status().BlindSpells; !slices.Equal(got, want) {
			t.Fatalf("the spells are %v, and were %v", got, want)
		}
	}
}

package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

func TestAStandbyIsPendingOnce(t *testing.T) {
	const url = "https://192.168.1.11:7443"
	s := sharingSite(t, 3, 0)
	s.write(1)
	s.server.MeetStandby(trust.Cert{Key: trust.Key{1}}, url, wire.Version, unlock.OwnKit, nil, false)
	s.server.MeetStandby(trust.Cert{Key: trust.Key{1}}, url, wire.Version, unlock.OwnKit, nil, true)
	if got := s.server.Pending(); !slices.Equal(got, []string{"the standby at " + url}) {
		t.Errorf("pending: %q", got)
	}
}

func TestTheSiteKnowsWhetherItsStandbyWouldWork(t *testing.T) {
	const url = "https://192.168.1.11:7443"
	s := sharingSite(t, 3, 0)
	s.write(1)
	key := trust.Key{1}
	expect := func(when string, want server.StandbyState) {
		t.Helper()
		s.run(time.Second)
		if got := s.server.Standbys(); len(got) != 1 || got[0].State != want || got[0].URL != url {
			t.Fatalf("%s: %+v", when, got)
		}
	}
	s.server.MeetStandby(trust.Cert{Key: key}, url, wire.Version, unlock.OwnKit, nil, false)
	expect("introduced", server.StandbyUntried)
	s.server.MeetStandby(trust.Cert{Key: key}, url, wire.Version, unlock.Open, nil, true)
	expect("with its key on its disk", server.StandbyUnlocked)
	s.server.MeetStandby(trust.Cert{Key: key}, url, wire.Version, unlock.OwnKit, nil, true)
	expect("reached", server.StandbyReady)
	records := s.server.Roster().Vector().Len()
	s.server.MeetStandby(trust.Cert{Key: key}, url, wire.Version, unlock.OwnKit, nil, true)
	s.server.MeetStandby(trust.Cert{Key: key}, "https://192.168.1.66:7443", wire.Version, unlock.OwnKit, nil, false)
	if s.server.Roster().Vector().Len() != records {
		t.Error("the same try again, or an old introduction, was recorded")
	}
	if got := s.phones[0].Roster().StandbyAddresses(); !slices.Equal(got, []string{url}) {
		t.Errorf("a phone knows %v", got)
	}
	s.rebuildFrom(s.phones...)
	expect("on a replacement", server.StandbyReady)
	s.pass(server.TryStandbyEvery + time.Hour)
	expect("after a month in its box", server.StandbyUntried)
	s.server.MeetStandby(trust.Cert{Key: key}, url, wire.Version-1, unlock.OwnKit, nil, true)
	expect("with an older protocol", server.StandbyOutdated)
}

package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/service/english"
)

func TestPhonesOutvoteAServerWhoseClockIsFast(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.treat(s.phones[0], record.KindRegister, `{}`)
	s.skew = 3 * time.Hour
	s.replace()
	s.connect(s.phones...)
	s.run(5 * time.Second)
	s.treat(s.phones[0], record.KindDose, `{"drug":"morphine"}`)
	s.syncAll()
	if alerts := s.summary().Alerts; len(alerts) > 0 {
		t.Errorf("a prompt dose raised %q", english.Of(alerts[0].Text))
	}
	if site, own := s.expect(server.Whole, 2).AsOf.UnixMilli(), s.phones[0].Status().AsOf; max(site, own) > s.now.Wall {
		t.Errorf("the site is %d ms in the future, and a phone %d", site-s.now.Wall, own-s.now.Wall)
	}
	for _, p := range s.phones {
		if got := p.SiteTime(s.now); got != s.now.Wall {
			t.Errorf("%s has moved its time by %d ms", p.Status().Self.Name, got-s.now.Wall)
		}
	}
}

func TestAPhoneAYearSlowWritesInTheSitesTime(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	p := s.phones[0]
	slow := clock.Now{Wall: s.now.Wall - (365 * 24 * time.Hour).Milliseconds(), Mono: s.now.Mono}
	p.Sync(slow)
	for _, data := range p.Drain(slow).Send {
		s.server.Receive(s.serverNow(), 1, data)
	}
	out := s.server.Drain(s.serverNow())
	for _, send := range append(out.Urgent, out.Durable...) {
		if send.Conn == 1 && send.Data != nil {
			p.Receive(slow, send.Data)
		}
	}
	must(p.Write(slow, clinical(record.KindDose, `{}`, inpatient)))
	if got := p.Outbox()[0].Event.Time; got != s.now.Wall {
		t.Errorf("the write is dated %d ms from the site's time", got-s.now.Wall)
	}
}

func TestASiteKeepsItsZoneThroughTheLossOfItsServer(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{Zone: "Africa/Nairobi"}, phone.Config{Zone: "Europe/London"}, phone.Config{})
	expect := func(want string) {
		t.Helper()
		s.syncAll()
		for _, r := range []*roster.Roster{s.server.Roster(), s.phones[1].Roster(), s.phones[2].Roster()} {
			if got := r.Setting(roster.SettingZone); got != want {
				t.Fatalf("the zone is %q, want %q", got, want)
			}
		}
	}
	expect("Africa/Nairobi")
	if err := s.server.Set(roster.SettingZone, "Asia/Kabul"); err != nil {
		t.Fatal(err)
	}
	expect("Asia/Kabul")
	s.replace()
	s.connect(s.phones...)
	s.run(5 * time.Second)
	expect("Asia/Kabul")
}

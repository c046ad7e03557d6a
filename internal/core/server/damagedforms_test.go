package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// damageOutbox destroys those of a disk's outbox records that have some text.
func damageOutbox(disk *memstore.Store, text string) (records int) {
	for key := range disk.List() {
		if strings.HasPrefix(key, "o") && bytes.Contains(must(disk.Get(key)), []byte(text)) {
			disk.Delete(key)
			records++
		}
	}
	return records
}

func TestAFormWhoseWriteIsDamagedBecomesTheSameWriteAgain(t *testing.T) {
	for _, forms := range [][]string{{"damaged"}, {"damaged", "next"}, {"first", "damaged"}, {"first", "damaged", "next"}} {
		for _, copied := range []bool{false, true} {
			t.Run(fmt.Sprint(forms, copied), func(t *testing.T) {
				s := newSite(t, server.Config{})
				disk := s.enrolOnDisks(4, phone.Config{})[0]
				must(s.phones[0].Write(s.now, doseOnForm("safe")))
				s.syncAll()
				p := s.startFirstOn(disk)
				ids := map[string]event.ID{}
				for _, form := range forms {
					ids[form] = must(p.Write(s.now, doseOnForm(form)))
				}
				first, _ := p.OwnWrite(ids["damaged"])
				if copied {
					check(t, s.server.ReceiveWrites(p.Key(), []event.Event{first}, &server.ReceivedWrites{}))
				}
				damageOutbox(disk, "damaged")
				s.run(time.Second)

				p = s.startFirstOn(disk)
				again, _ := p.OwnWrite(must(p.Write(s.now, doseOnForm("damaged"))))
				if stretch.Digest(&again) != stretch.Digest(&first) {
					t.Errorf("it was %+v, and is now %+v", first, again)
				}
				must(p.Write(s.now, doseOnForm("later")))
				s.connect(p)
				s.run(10 * time.Second)
				s.expectAllSafe()
				s.expect(server.Whole, len(forms)+2)
				s.expectNoCopies()
				if left := damageOutbox(disk, ""); left > 0 {
					t.Errorf("the outbox still has %d records", left)
				}
			})
		}
	}
}

func TestAFormWhoseDamagedWriteCannotBeMadeAgainIsRefused(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	dose := doseOnForm("damaged")
	must(s.startFirstOn(disk).Write(s.now, dose))
	damageOutbox(disk, "damaged")
	changed := dose
	changed.Body = []byte(`{"drug":"ketamine"}`)
	if id, err := s.startFirstOn(disk).Write(s.now, changed); !errors.Is(err, phone.ErrFormDamaged) {
		t.Errorf("with another body it gives %s, %v", id, err)
	}
	damageOutbox(disk, "")
	if id, err := s.startFirstOn(disk).Write(s.now, dose); !errors.Is(err, phone.ErrFormDamaged) {
		t.Errorf("with its header lost too it gives %s, %v", id, err)
	}
}

func TestTheSiteLearnsOfALastWriteThatItsOnlyDiskHasDamaged(t *testing.T) {
	const listed = "1 records that others name, and that have not arrived"
	for _, then := range []string{"a rebuild", "a later write", "its form again", "a write-off"} {
		t.Run(then, func(t *testing.T) {
			s := newSite(t, server.Config{})
			disk := s.enrolOnDisks(4, phone.Config{})[0]
			must(s.phones[0].Write(s.now, doseOnForm("safe")))
			s.syncAll()
			must(s.startFirstOn(disk).Write(s.now, doseOnForm("damaged")))
			damageOutbox(disk, "damaged")
			s.startFirstOn(disk)
			p := s.startFirstOn(disk)
			if n := p.UnreadableWrites(); n != 1 {
				t.Errorf("a file of the phone's would say that it lacks %d", n)
			}
			s.connect(p)
			s.syncAll()
			s.expectException(listed)
			if chart := must(s.server.Chart(doseOnForm("").Entities[0])()); !chart.MayLack {
				t.Error("the chart is not marked")
			}
			switch then {
			case "a rebuild":
				s.replace()
				s.connect(s.phones...)
				s.run(time.Minute)
				s.expectException(listed)
			case "a later write":
				must(p.Write(s.now, doseOnForm("later")))
				s.run(10 * time.Second)
				s.expectException(listed)
			case "its form again":
				must(p.Write(s.now, doseOnForm("damaged")))
				s.run(10 * time.Second)
				s.expectBareWhole(2)
				s.connect(s.startFirstOn(disk))
				s.syncAll()
				s.expectBareWhole(2)
			case "a write-off":
				check(t, s.server.WriteOffGap(s.server.EveryPosition(), true))
				s.run(10 * time.Second)
				if st := s.expect(server.Whole, 1); !slices.Equal(st.Except, []string{"1 missing entries, written off"}) {
					t.Errorf("whole, except %q", st.Except)
				}
			}
		})
	}
}

func TestADamagedFormThatIsSentAgainKeepsItsPlaceBeforeLaterWrites(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	first := must(s.startFirstOn(disk).Write(s.now, doseOnForm("damaged")))
	damageOutbox(disk, "damaged")
	p := s.startFirstOn(disk)
	must(p.Write(s.now, doseOnForm("later")))
	s.connect(p)
	s.run(10 * time.Second)
	must(p.Write(s.now, doseOnForm("damaged")))
	s.run(10 * time.Second)
	s.expect(server.Whole, 2)
	if history := s.history(); !strings.HasPrefix(history[0], first.String()) {
		t.Errorf("it is listed last: %q", history)
	}
}

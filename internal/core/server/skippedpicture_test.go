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
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func TestALostPictureThatNoServerSawIsNoLostRecord(t *testing.T) {
	picture := event.Write{Entities: []event.Entity{{Type: event.PictureType, Key: "x"}}, Kind: "picture"}
	picture.Body = fmt.Appendf(nil, `{"data":%q}`, strings.Repeat("x", event.LeastPicture))
	for name, c := range map[string]struct {
		lost              []event.Write
		records, pictures int
	}{
		"pictures":                          {[]event.Write{picture, picture}, 0, 2},
		"a record and a picture":            {[]event.Write{pressure(0), picture}, 1, 1},
		"pictures, and a restart":           {[]event.Write{picture, picture, restart}, 0, 2},
		"a record, a picture and a restart": {[]event.Write{pressure(0), picture, restart}, 1, 1},
		"a record and a restart":            {[]event.Write{pressure(0), restart}, 1, 0},
		"pictures around a restart":         {[]event.Write{picture, restart, picture}, 0, 2},
		"a record":                          {[]event.Write{pressure(0)}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, author := siteThatLostAPhone(t)
			s.meetPhones()
			written := writtenAs(t, author, append(slices.Clone(c.lost), pressure(1)))
			s.receiveFromHolder(stretch.Sign(s.root.Key(), author, event.Hash{}, written[len(written)-1:]).Pack())
			check(t, s.server.WriteOffPhone("lost", true))
			s.syncAll()
			s.run(5 * time.Second)
			st, chart := s.server.Status(), must(s.server.Chart(inpatient)())
			if st.Missing != c.records || st.Pictures.Missing != c.pictures || st.Unsettled() != (c.records > 0) || chart.Unsent != (c.records > 0) {
				t.Errorf("the site is %s and lacks %d records and %d pictures, and another chart is marked: %t", st.State, st.Missing, st.Pictures.Missing, chart.Unsent)
			}
		})
	}
}

// restart stands for one among the writes of writtenAs.
var restart = event.Write{Kind: "restart"}

// writtenAs has a real phone make some writes, and gives them as another's.
func writtenAs(t *testing.T, author trust.Secret, writes []event.Write) (events []event.Event) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(1, phone.Config{})[0]
	s.startFirstOn(disk)
	for _, w := range writes {
		if w.Kind == restart.Kind {
			s.startFirstOn(disk)
		} else {
			must(s.phones[0].Write(s.now, w))
		}
	}
	for _, w := range s.phones[0].Outbox() {
		w.Event.ID.Phone, w.Event.Seen = roster.IDOf(author.Key()), event.Seen{}
		if w.Event.After.Counter != 0 {
			w.Event.After.Phone = w.Event.ID.Phone
		}
		events = append(events, w.Event)
	}
	return events
}

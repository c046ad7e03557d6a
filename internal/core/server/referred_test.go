package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAWriteWithNoChartBehindItFollowsTheRecordThatItsBodyNames(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 5)...)
	doctor, nurse := s.phones[0], s.phones[1]
	s.unplug(doctor)
	s.unplug(nurse)
	order := s.writeOneNote(doctor)
	stop := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: []byte(`{}`)}
	stop.Basis.Referred = []event.ID{order, {Phone: 1, Boot: 1, Counter: 1}} // the second is another system's
	must(nurse.Write(s.now, stop))
	for _, p := range []*phone.Phone{nurse, doctor} {
		s.connect(p)
		s.run(3 * time.Second)
	}
	if h, except := s.history(), s.server.Status().Except; len(h) != 2 || !strings.HasPrefix(h[0], order.String()) || len(except) > 0 {
		t.Errorf("the history is %q, except %q", h, except)
	}
}

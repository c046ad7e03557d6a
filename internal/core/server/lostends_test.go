package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestAGapOutlivesTheLastPhoneThatKnewOfIt(t *testing.T) {
	for _, next := range []func(*site){(*site).restart, (*site).replace} {
		s := sharingSite(t, 5, 0)
		s.writePages(2)
		s.settle()
		missing := s.rebuildFrom(s.phones[0]).Missing
		for _, p := range s.phones[1:] {
			check(t, s.server.WriteOffPhone(p.Status().Self.Name, true))
		}
		leaver := s.phones[0]
		for range 3 {
			s.enrol(phone.Config{})
			s.run(time.Second)
		}
		s.run(5 * time.Second)
		s.unplug(leaver)
		check(t, s.server.WriteOffPhone(leaver.Status().Self.Name, true))
		s.run(time.Second)

		next(s)
		s.connect(s.phones[5:]...)
		s.run(10 * time.Second)
		if st := s.server.Status(); missing == 0 || st.Missing != missing || st.State != server.Gaps {
			t.Errorf("%d were missing, and the site stands at %+v", missing, st.Standing)
		}
	}
}

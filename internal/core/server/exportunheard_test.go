package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestAnExportSaysIfItsServerHadNotHeardThreePhones(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	s.writeOn(s.phones, 1)
	s.replaceFor(s.phones[:4]...)
	for _, want := range []int{3, 0} {
		s.run(5 * time.Second)
		if got := s.server.ExportSnapshot().Omitted.Unheard; got != want {
			t.Errorf("it says %d, and not %d", got, want)
		}
		if want > 0 {
			s.connect(s.phones[4])
		}
	}
}

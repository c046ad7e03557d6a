package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

func TestPhonesEraseTheirSharesOfAWrittenOffPageWhoseEssentialsAreBack(t *testing.T) {
	s := sharingSite(t, 40, 130_000)
	s.writePages(40)
	s.settle()
	all, events := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}, s.server.Status().Events
	if got := s.rebuildFrom(s.phones[:12]...).Events; got == 0 || got == events {
		t.Fatalf("twelve phones give %d of %d, and not just the essentials", got, events)
	}
	s.writeOffAndClose(all)
	s.expectErased(s.phones[:12]...)

	s.restart()
	s.connect(s.phones[12:17]...) // which were thought lost
	s.run(10 * time.Second)
	if got := s.server.Status().Events; got != events {
		t.Errorf("with the erased phones' shares and five more, %d of %d are back", got, events)
	}
}

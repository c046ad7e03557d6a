package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

func TestAHolderThatFaltersIsNotYetAGap(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(30)
	s.syncAll()
	s.replace()
	s.passes = func(m wire.Message) bool {
		_, chunk := m.(*wire.Chunk)
		return !chunk
	}
	s.connect(s.phones...)
	s.run(500 * time.Millisecond)
	for _, p := range s.phones {
		s.unplug(p)
	}
	s.run(2 * time.Second)
	if st := s.expect(server.Rebuilding, 0); len(st.Unheard) > 0 {
		t.Fatalf("%v are unheard", st.Unheard)
	}
	s.run(2 * time.Second)
	s.expect(server.Gaps, 0)
}

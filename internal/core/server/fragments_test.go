package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestAPageThatLackedItsPhotosIsCodedOnceTheyCome(t *testing.T) {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{onRequest}, 12)...)
	for range 8 {
		s.write(20)
		s.run(time.Second)
		s.photograph(1)
	}
	s.write(20)
	s.settle()
	if got := s.rebuildFrom(s.phones[0]); got.Missing != 8 {
		t.Fatalf("one phone gives %+v", got)
	}
	s.run(15 * time.Second)
	s.connect(s.phones[1:]...)
	s.run(5 * time.Second)
	s.settle()
	s.expect(server.Whole, 9*20+8)
	s.expectNothingReadable()
}

package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// One leaver's copies go to a phone that then retires too, and is still in use. They must be made a second time.
func TestCopiesThatWentToTheNextLeaverAreMadeAgain(t *testing.T) {
	const staff = 6
	for first := range staff {
		for second := range staff {
			if first == second {
				continue
			}
			s := newSite(t, server.Config{}, make([]phone.Config, staff)...)
			s.write(20)
			s.run(2 * time.Second)
			s.beginRetiring(fmt.Sprint("phone-", first))
			s.run(300 * time.Millisecond)
			s.beginRetiring(fmt.Sprint("phone-", second))
			for range 15 {
				_, _ = s.phones[second].Write(s.now, parting) // refused once it has erased itself
				s.run(time.Second)
			}
			if thin := s.server.Thin(); thin != (server.Thin{}) {
				t.Errorf("after phones %d and %d: %+v", first, second, thin)
			}
		}
	}
}

package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/phone"
	"lifeboat/internal/server"
)

// The keepers of live writes were once sent the whole backlog, and every receipt waited behind it.
func TestABacklogIsSharedAmongKeepers(t *testing.T) {
	const backlog = 6000
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 30)...)
	s.syncAll()
	s.replace()
	s.write(backlog)
	s.connect(s.phones...)
	s.run(5 * time.Second)
	s.expect(server.Whole, backlog)
	s.expectAllSafe()
	for _, p := range s.phones {
		if held := p.Stock().Holdings().Whole.Len(); held > backlog/4 {
			t.Errorf("%s was sent %d of the %d writes", p.Status().Self.Name, held, backlog)
		}
	}
}

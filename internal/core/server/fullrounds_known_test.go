package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
)

// Each round of copies offers all of the backlog to every phone, though none has room. With 2,000 phones that takes all the
// time of the loop that stamps. This counts the memory that the rounds allocate, in place of timing them.
func TestRoundsOfCopiesCostLittleWhileNoPhoneHasRoom(t *testing.T) {
	const history, backlog, bytesOfARecord = 20_000, 40_000, 100
	small := onRequest
	small.Budget = 80_000
	s := newSite(t, server.Config{PageSize: 16384}, slices.Repeat([]phone.Config{small}, 200)...)
	s.write(history)
	s.run(2 * time.Second)
	s.syncAll()
	s.replace()
	s.write(backlog)
	s.connect(s.phones...)
	s.run(8 * time.Second)
	if st := s.expect(server.Whole, history+backlog); st.Unsafe < backlog/2 {
		t.Fatalf("the phones had room for all but %d", st.Unsafe)
	}
	const rounds, seconds = 150, 3
	allocated := allocatedBy(func() {
		for range rounds {
			s.now.Mono += seconds * time.Second / rounds
			s.server.Tick(s.serverNow())
			s.server.Drain(s.serverNow())
		}
	}) / seconds
	knownbug.Expect(t, "R13", allocated <= backlog*bytesOfARecord, "with a backlog of %d, the server allocates %d MB a second", backlog, allocated/1e6)
}

package server_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// photographed is a site where one phone has written more than any other has room for, and has not sent it yet.
func photographed(t *testing.T) *site {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Budget: 3_000_000}}, 7)...)
	photo := make([]byte, 150_000)
	for range 20 {
		_, _ = s.random.Read(photo)
		body := fmt.Appendf(nil, `{"jpeg":%q}`, base64.StdEncoding.EncodeToString(photo))
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{inpatient}, Kind: "photo", Body: body}))
	}
	return s
}

func TestLargeWritesAreSharedAmongKeepers(t *testing.T) {
	s := photographed(t)
	s.run(10 * time.Second)
	s.write(7)
	s.run(10 * time.Second)
	s.expectAllSafe()
}

func TestALargePageIsSharedAmongKeepers(t *testing.T) {
	s := photographed(t)
	s.restart()
	s.connect(s.phones[0])
	s.run(5 * time.Second)
	s.restart()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.expectAllSafe()
}

func TestATailThatDoesNotFitIsSentOnce(t *testing.T) {
	s := photographed(t)
	s.syncAll()
	s.expectAllSafe()
	inShares := func() (bytes int) {
		for _, p := range s.phones {
			for _, it := range p.Shares().Items() {
				bytes += it.Size
			}
		}
		return bytes
	}
	before := inShares()
	s.bytes = 0
	s.syncAll() // the last of the shares, which take more than one sync
	if gained := inShares() - before; s.bytes > gained+20_000 {
		t.Fatalf("a sync that brought %d bytes of shares took %d", gained, s.bytes)
	}
	s.bytes = 0
	for range 5 {
		s.syncAll()
	}
	if s.bytes > 10_000 {
		t.Fatalf("five syncs with nothing new took %d bytes", s.bytes)
	}
}

package server_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/phone"
	"lifeboat/internal/server"
)

// photographed is a site where one phone has just written more than any other has room for.
func photographed(t *testing.T) *site {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Budget: 3_000_000}}, 7)...)
	photo := make([]byte, 150_000)
	for range 20 {
		_, _ = s.random.Read(photo)
		body := fmt.Appendf(nil, `{"jpeg":%q}`, base64.StdEncoding.EncodeToString(photo))
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "photo", Body: body}))
	}
	s.run(10 * time.Second)
	return s
}

func TestLargeWritesAreSharedAmongKeepers(t *testing.T) {
	s := photographed(t)
	s.write(7)
	s.run(10 * time.Second)
	s.expectAllSafe()
}

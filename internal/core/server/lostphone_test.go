package server_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestALostPhoneDoesNotNameThoseWhoLeftLongAgo(t *testing.T) {
	s := newSite(t, server.Config{PageSize: shortPage, Care: clinic.Care{}})
	disks := s.enrolOnDisks(6, phone.Config{})
	left := []event.Entity{{Type: "patient", Key: "GONE-1"}}
	for i := range shortPage {
		must(s.phones[0].Write(s.now, event.Write{Entities: left, Kind: "discharge", Body: fmt.Appendf(nil, `{"n":%d}`, i)}))
	}
	s.syncAll()
	s.pass(72 * time.Hour)
	s.writePages(1)
	s.pass(time.Hour)

	kept := directory.Open(disks[5])
	named := false
	for _, part := range kept.Read(kept.Holding()) {
		if counts, err := directory.OpenCounts(part); err == nil {
			named = named || bytes.Contains(fmt.Append(nil, counts), []byte("GONE-1"))
		}
	}
	knownbug.Expect(t, "K45", !named, "its counts name a patient who left three days ago")
}

package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

func TestALostPhoneDoesNotNameThoseWhoLeftLongAgo(t *testing.T) {
	s := newSite(t, server.Config{PageSize: shortPage, Care: clinic.Care{}, DirectoryKey: directory.Key{1}})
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
	namedWith := func(key directory.Key) bool {
		return slices.ContainsFunc(key.Unlock(kept.Read(kept.Holding())...), func(part directory.Part) bool {
			counts, _ := directory.OpenCounts(part)
			return counts[left[0]] > 0
		})
	}
	if namedWith(directory.Key{}) {
		t.Error("its counts name a patient who left three days ago")
	}
	if !namedWith(s.cfg.DirectoryKey) {
		t.Error("no server can read its counts")
	}
}

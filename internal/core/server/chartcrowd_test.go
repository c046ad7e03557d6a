package server_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestEveryPhoneOpeningAChartOfPhotosTakesBoundedMemory(t *testing.T) {
	const phones, photos, photoBytes = 40, 4, 750_000
	s := newSite(t, server.Config{}, make([]phone.Config, phones)...)
	patient := event.Entity{Type: "patient", Key: "P"}
	for range photos {
		noise := make([]byte, photoBytes)
		must(s.random.Read(noise))
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{patient}, Kind: "scan", Body: fmt.Appendf(nil, `{"photo":"%x"}`, noise)}))
	}
	s.run(5 * time.Second)

	s.passes = func(m wire.Message) bool { // so no answer gets far
		_, got := m.(*wire.Got)
		return !got
	}
	before := liveHeap()
	for _, p := range s.phones {
		p.Ask(&wire.AskChart{Entity: patient, Recent: 1024})
	}
	s.run(200 * time.Millisecond)
	if grown := liveHeap() - before; grown < photos*photoBytes || grown > 70<<20 {
		t.Errorf("%d answers of %d bytes or more took %d", phones, photos*photoBytes, grown)
	}
	runtime.KeepAlive(s)
}

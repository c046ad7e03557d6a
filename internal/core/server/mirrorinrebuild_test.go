package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/storage/store/memstore"
)

func TestAMirrorThatHasSyncedInARebuildHasTheEssentialsThatWereBack(t *testing.T) {
	roomy := phone.Config{Budget: 50_000_000}
	s := newSite(t, server.Config{PageSize: 1024}, roomy, roomy, roomy)
	s.write(4 * 1024)
	s.run(5 * time.Second)
	s.syncAll()
	s.replace()
	s.passes = func(m wire.Message) bool { // the other bodies are still on their way
		ask, ok := m.(*wire.Ask)
		return !ok || !ask.Level.Has(run.Rest)
	}
	s.connect(s.phones...)
	s.run(time.Second)
	mirror := must(phone.OpenMirror(memstore.New(), s.cfg.Identity, s.random))
	s.phones = append(s.phones, mirror)
	s.connect(mirror)
	s.run(2 * time.Second)
	status := s.server.Status()
	if status.State != server.Rebuilding || status.Events == 0 || status.Missing == 0 || mirror.Status().AsOf == 0 {
		t.Fatalf("the mirror has synced as of %d, and the server is %+v", mirror.Status().AsOf, status)
	}
	bodies := 0
	for _, it := range mirror.RunStore().Items() {
		for _, e := range must(mirror.Read(it)) {
			if e.Body != nil {
				bodies++
			}
		}
	}
	if bodies < status.Events {
		t.Errorf("the server has %d records, and the mirror %d", status.Events, bodies)
	}
}

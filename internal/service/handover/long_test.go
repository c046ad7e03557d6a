package handover

import (
	"crypto/rand"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) {
	f(p)
	return len(p), nil
}

func TestALongOutboxIsReadOneRecordAtATime(t *testing.T) {
	const writes = 10 * writesInRecord
	st := memstore.New()
	must(0, phone.Create(st, wire.Invitation{}, rand.Reader))
	p := must(phone.Open(st, phone.Config{}))
	for range writes {
		must(p.Write(clock.Now{Wall: 1.8e12}, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "note", Body: []byte(`{}`)}))
	}
	p = must(phone.Open(st, phone.Config{Budget: 1})) // which keeps few writes in memory
	read, unwritten, most := 0, 0, 0
	st.FailReads(func(string) bool {
		read++
		unwritten++
		return false
	})
	(&sealer{out: writerFunc(func([]byte) { most, unwritten = max(most, unwritten), 0 })}).putOutbox(p)
	if read < writes/2 || most > 2*writesInRecord {
		t.Errorf("of %d reads, %d came before anything was written", read, most)
	}
}

package server_test

import (
	"errors"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

// No server waits for a retired phone, so a write that it took could be missing from a chart that is called whole.
func expectNoDamageRevives(t *testing.T, s *site, disk *memstore.Store) {
	t.Helper()
	for first := range disk.List() {
		for second := range disk.List() {
			damaged := disk.Clone()
			damaged.Delete(first)
			damaged.Delete(second)
			p, err := phone.Open(damaged, phone.Config{Random: s.random})
			if err == nil {
				_, err = p.Write(s.now, parting)
			}
			if !errors.Is(err, phone.ErrRetired) && !errors.Is(err, phone.ErrNotEnrolled) {
				t.Fatalf("without %q and %q, a write gave %v", first, second, err)
			}
		}
	}
}

func TestARetiredPhoneTakesNoWriteWhicheverRecordsItLoses(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "leaver")
	s.beginRetiring("leaver")
	s.awaitRetired(phones[3].Phone)
	expectNoDamageRevives(t, s, phones[3].disk)
}

func TestAPhoneThatRetiredUnderTheLastReleaseStaysRetired(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "leaver")
	disk := phones[3].disk.Clone()
	disk.Put("pe", pack.Record(true))
	s.boot(disk)
	expectNoDamageRevives(t, s, disk)
}

func TestARetiredPhoneErasesWhatAPowerCutBringsBack(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "leaver")
	s.write(8)
	s.syncAll()
	disk := phones[3].disk
	before := disk.Clone()
	s.beginRetiring("leaver")
	s.awaitRetired(phones[3].Phone)
	undone := 0
	for key := range before.List() {
		if _, kept := disk.List()[key]; !kept {
			disk.Put(key, must(before.Get(key)))
			undone++
		}
	}
	p := must(phone.Open(disk, phone.Config{Random: s.random}))
	if held := p.Status().Bytes; undone == 0 || held > 0 {
		t.Errorf("with %d deletes undone, it holds %d bytes", undone, held)
	}
}

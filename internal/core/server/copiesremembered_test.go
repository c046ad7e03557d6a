package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// copied gives a phone and a copy of it, each in a start of its own. The copy has a write that nobody else has.
func (s *site) copied(h handset) (original, duplicate handset) {
	s.putAway(h)
	duplicate = s.boot(h.disk.Clone())
	must(duplicate.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "allergy", Body: []byte(`{}`)}))
	return s.boot(h.disk), duplicate
}

// withoutUploads lets phones connect and report, and keeps the server waiting for what they hold.
func withoutUploads(m wire.Message) bool {
	_, upload := m.(*wire.Chunk)
	return !upload
}

func TestACloneThatWasHeardInARebuildIsRememberedAfterARestart(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	original, duplicate := s.copied(phones[3])
	s.replace()
	s.passes = withoutUploads
	s.connect(phones[0].Phone, phones[1].Phone, phones[2].Phone)
	s.run(2 * time.Second)
	s.wake(duplicate)

	s.restart()
	s.passes = nil
	s.wake(phones[0], phones[1], phones[2], original)
	s.run(5 * time.Second)
	s.expectException("a copy or a backup")
}

func TestADeviceWaitsWhileTheBootsOfItsLineCannotBeRead(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	original, duplicate := s.copied(phones[3])
	s.wake(duplicate)

	s.restart()
	s.store.FailReads(func(key string) bool { return strings.HasPrefix(key, "sb") })
	s.wake(phones[0], phones[1], phones[2], original)
	s.store.FailReads(nil)
	s.wake(phones[0], phones[1], phones[2], original)
	s.run(5 * time.Second)
	s.expectException("a copy or a backup")
}

// retiredElsewhere gives a server on an old disk, which has heard the leaver and not of its retirement.
func retiredElsewhere(t *testing.T) (_ *site, staying []handset, duplicate handset) {
	s, phones := working(t, "a", "b", "c", "leaver")
	leaver, duplicate := s.copied(phones[3])
	oldDisk := s.store.Clone()
	s.wake(leaver)
	s.beginRetiring("leaver")
	s.awaitRetired(leaver.Phone)
	s.run(time.Second)
	s.store = oldDisk
	s.fileCache = memstore.NewFileCache()
	s.restart()
	return s, phones[:3], duplicate
}

func TestACopyOfARetiredPhoneStaysAnException(t *testing.T) {
	for name, newsFirst := range map[string]bool{"heard before the retirement": false, "heard after it": true} {
		t.Run(name, func(t *testing.T) {
			s, staying, duplicate := retiredElsewhere(t)
			if newsFirst {
				s.wake(staying...)
			}
			s.passes = withoutUploads
			s.wake(duplicate)
			s.putAway(duplicate)
			s.passes = nil
			for range 2 {
				s.wake(staying...)
				s.expectException("phone leaver, revoked")
				s.restart()
			}
		})
	}
}

func TestAPhoneThatRetiredAtAnotherServerIsNoException(t *testing.T) {
	s, staying, _ := retiredElsewhere(t)
	s.wake(staying...)
	s.run(5 * time.Second)
	s.expectBareWhole(1)
}

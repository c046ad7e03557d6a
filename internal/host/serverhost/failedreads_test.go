package serverhost

import (
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/storage/store"
)

type unreadableDisk struct{ store.Store }

func (unreadableDisk) Get(string) ([]byte, error) { return nil, errors.New("input/output error") }

func TestADiskThatFailsNewReadsIsAFaultAndOneBadRecordIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &watchedStore{Store: unreadableDisk{}}
		isFault := func(key func(int) string) bool {
			for n := range 10 {
				time.Sleep(5 * time.Second)
				if _, err := disk.Get(key(n)); !errors.Is(err, store.ErrUnreadable) {
					t.Fatal(err)
				}
			}
			return disk.reads.fault() != nil
		}
		same := func(int) string { return "bad" }
		if before, during, after := isFault(same), isFault(strconv.Itoa), isFault(same); before || !during || after {
			t.Errorf("a fault with one bad record: %v; with all: %v; with one again: %v", before, during, after)
		}
	})
}

package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

func TestAnAPIWriteIsStillSafeOnceItIsOnlyInShares(t *testing.T) {
	s := sharingSite(t, 6, 0)
	id := must(s.server.Submit("key", pressure(1)))
	s.writePages(2)
	s.pass(25 * time.Hour)
	if state, _, phones := s.server.WriteState(id); state != event.Safe || phones != 6 {
		t.Errorf("it is %s, on %d phones", state, phones)
	}
}

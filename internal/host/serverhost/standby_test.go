package serverhost

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

func TestAStandbyThatIsCutOffFromTheServerLeavesItItsPhones(t *testing.T) {
	t.Parallel()
	line := &cable{pulled: true}
	dir, box, k := t.TempDir(), t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, k))
	check(folder.MakeStandby(box, k, folder.Standby{}))
	leader := run(t, Config{Dir: dir, Dialer: link.Dialer{Connect: line.connect}})
	standby := run(t, Config{Dir: box, Peers: []string{leader.URL()}, Dialer: link.Dialer{Connect: line.connect}})
	eventually(t, "the server stamps", leader.stamping)

	// A phone that dials both, and reaches the server first, leaves its request to the standby open and says nothing on it.
	abandoned := must(link.Dialer{}.Dial(t.Context(), standby.URL()))
	check(abandoned.Close())
	time.Sleep(silence)
	if role := standby.Role(); role.Standby == nil || role.Standby.State != StandbyAlone {
		t.Fatalf("its role is %+v", role)
	}
}

func TestAStandbySendsAPhoneOnToTheServer(t *testing.T) {
	t.Parallel()
	dir, box, k := t.TempDir(), t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, k))
	check(folder.MakeStandby(box, k, folder.Standby{}))
	leader := run(t, Config{Dir: dir})
	eventually(t, "the server stamps", leader.stamping)
	standby := run(t, Config{Dir: box, Peers: []string{leader.URL()}})
	awaitStamp(t, leader.join(standby.URL(), func(string) bool { return true }))
	if leader.events() != 1 || standby.Role().Standby == nil {
		t.Fatalf("the server has %d events, and the other's role is %+v", leader.events(), standby.Role())
	}
}

func TestAStandbyWithNoRoomIsCalledFullUntilItHasSome(t *testing.T) {
	t.Parallel()
	dir, box, k := t.TempDir(), t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, k))
	check(folder.MakeStandby(box, k, folder.Standby{}))
	leader := run(t, Config{Dir: dir})
	eventually(t, "the server stamps", leader.stamping)
	var free atomic.Uint64
	standby := run(t, Config{Dir: box, Peers: []string{leader.URL()}, DiskSpace: func(string) (uint64, uint64) { return free.Load(), 1e10 }})
	state := func() server.StandbyState {
		if role := standby.Role(); role.Standby != nil {
			return role.Standby.State
		}
		return ""
	}
	eventually(t, "it is called full", func() bool { return state() == server.StandbyFull })
	free.Store(1e9)
	eventually(t, "it has room", func() bool { return state() == server.StandbyPending || state() == server.StandbyUnlocked })
}

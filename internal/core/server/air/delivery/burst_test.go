package delivery

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// answerApps gives a message of some size to each of so many apps, some time apart. It returns how many went at once, and how
// many were left to the pacer.
func answerApps(t *testing.T, apps, size int, apart time.Duration) (atOnce, paced int) {
	host, transfers, site := &recorder{}, transfer.New(nil), sitetime.NewClock(clock.Now{Mono: time.Minute}, 0)
	lanes := NewLanes(host, site, transfers, historytest.New(t).History, 2)
	for range apps {
		c := &clients.Session{Client: &clients.Client{}}
		c.Peer = transfers.Join(site.Now.Mono, c, &c.Client.Link, false, 5*time.Millisecond)
		lanes.Add(c, Listing, Ready(&wire.List{Packed: make([]byte, size)}))
		lanes.Start(Listing, true)
		for _, data := range host.sent[atOnce:] {
			transfers.Sent(site.Now.Mono, c.Peer, len(data))
		}
		atOnce = len(host.sent)
		site.Now.Mono += apart
	}
	return atOnce, transfers.Downloads(Listing)
}

func TestOnlyABurstOfShortListsIsPaced(t *testing.T) {
	const apps, first, changes = 180, 7000, 1500
	if atOnce, paced := answerApps(t, apps, first, time.Millisecond); atOnce == 0 || atOnce > apps/5 || atOnce+paced != apps {
		t.Errorf("of a rebuild's first lists, %d went at once and %d are paced", atOnce, paced)
	}
	if atOnce, _ := answerApps(t, apps, first, 20*time.Millisecond); atOnce != apps {
		t.Errorf("of as many that are asked for in turn, only %d went at once", atOnce)
	}
	if atOnce, _ := answerApps(t, apps, changes, 0); atOnce != apps {
		t.Errorf("of as many that have only a few changes, only %d went at once", atOnce)
	}
}

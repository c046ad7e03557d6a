package syncs

import (
	"fmt"
	"testing"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/wire"
)

func TestPagesWaitForOtherPhonesSharesButNotForEver(t *testing.T) {
	names := make([]string, maxSyncing+10)
	for i := range names {
		names[i] = fmt.Sprint("phone ", i)
	}
	for _, crawls := range []bool{false, true} {
		s, host, sessions := newSyncerOf(t, longPages, names...)
		serve := func() int {
			s.Clock.Now.Mono += roundPause
			s.Serve(func() bool { return false })
			return host.ended
		}
		if serve() > 0 {
			t.Fatalf("%d syncs have sent their pages before every phone has had a turn", host.ended)
		}
		first := sessions[0]
		s.phones.Of(first.Client).begun.plan.Gifts = []shareplan.Gift{{}}
		s.Lanes.Add(first, delivery.Routine, delivery.Ready(&wire.Shares{}))
		if serve(); serve() > 0 {
			t.Fatalf("%d syncs have sent their pages while shares are on their way", host.ended)
		}
		want := len(names) - 1
		if crawls {
			s.Clock.Now.Mono += s.Period / 2
		} else {
			s.Lanes.Cancel(first, delivery.Routine)
			want = maxResumed - 1 // its lane counts until it is next looked at
		}
		if serve() != want {
			t.Errorf("the shares crawl: %v; %d syncs go on, want %d", crawls, host.ended, want)
		}
	}
}

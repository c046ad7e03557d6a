package app

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/service/english"
)

// A withholdingLink has the hub's batches say, for a while, that more posts wait.
type withholdingLink struct {
	transport.Link
	withholds *atomic.Bool
}

func (l withholdingLink) Read() ([]byte, error) {
	data, err := l.Link.Read()
	if err != nil || !l.withholds.Load() {
		return data, err
	}
	if batch, ok := must(wire.Decode(data)).(*wire.Posts); ok {
		batch.Current = false
		data = wire.Encode(batch)
	}
	return data, nil
}

func TestListsSayThatTheyAreBehindWhileTheHubHoldsPostsBack(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		var withholds atomic.Bool
		w.bea.Close()
		dialHub := func(ctx context.Context, url string) (transport.Link, error) {
			link, err := w.hubs.dial(ctx, url)
			return withholdingLink{link, &withholds}, err
		}
		w.bea.App = must(Open(Config{Store: w.bea.records, Cache: w.bea.cache, Dial: w.dial, DialHub: dialHub, Origin: "https://site.test"}))
		t.Cleanup(w.bea.Close)
		w.work(30 * time.Second)
		w.loseServer()
		for _, behind := range []bool{false, true, false} {
			withholds.Store(behind)
			w.work(15 * time.Second)
			if got := english.Of(ask[Found](w.bea, "find", `"Zainab"`).Lacks); strings.Contains(got, "still fetching") != behind {
				t.Errorf("posts are held back: %v; Find says %q", behind, got)
			}
		}
	})
}

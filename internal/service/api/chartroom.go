package api

import (
	"context"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/api/reply"
)

// mostStreamed is how many pages there is room for, as long chains are read side by side.
const mostStreamed = 12

// A chartRoom is the room that one request has for the chains of its chart.
type chartRoom struct {
	large, huge *bound.Claim
	largest     int64
	page        int64
	weights     map[event.Entity]int64
	total       int64  // of the chains, if they were read whole
	done        func() // tells the server that this reader needs a core no longer; nil until it has been told of it
}

func (l lanes) newChartRoom() *chartRoom {
	return &chartRoom{large: l.largeCharts.Claim(), huge: bound.Bulk.Claim(), largest: l.largestChart, page: l.chainPage, weights: map[event.Entity]int64{}}
}

// admit finds room for one more entity's chain before it is read.
func (room *chartRoom) admit(ctx context.Context, a *api, e event.Entity, abridged bool) error {
	var weigh func() int64
	err := a.peek(ctx, func(s *server.Server) {
		weigh = s.ChartWeigher(e)
		if room.done == nil {
			room.done = s.BeginRead()
		}
	})
	if err != nil {
		return err
	}
	weight := weigh()
	room.total += weight - room.weights[e]
	room.weights[e] = weight
	switch {
	case room.total <= smallChartBytes:
		return nil
	case !abridged && !room.fitsWhole():
		return room.tooLarge()
	case abridged || room.total <= abridgedChartBytes:
		return room.large.Raise(ctx, min(room.total, abridgedChartBytes))
	}
	room.large.Release()
	return room.huge.Raise(ctx, room.total)
}

// fitsWhole reports whether the chains so far could be read whole.
func (room *chartRoom) fitsWhole() bool { return room.total <= room.largest }

// admitStream trades the room of an abridged chart for room in which to send all of it, which may take minutes.
// It reports whether that is enough for a page of each chain at once.
func (room *chartRoom) admitStream(ctx context.Context, chains []event.Entity) (allAtOnce bool, _ error) {
	var pages int64
	for _, e := range chains {
		pages += min(room.weights[e], room.page)
	}
	most := mostStreamed * room.page
	defer room.large.Release()
	return pages <= most, room.huge.Raise(ctx, min(room.total, abridgedChartBytes+min(pages, most)))
}

func (room *chartRoom) tooLarge() error {
	return reply.Errorf(http.StatusInsufficientStorage,
		"this chart takes over %d MiB, too much for one answer; ask for its end with ?last=10, or use an export", room.largest>>20)
}

func (room *chartRoom) release() {
	room.large.Release()
	room.huge.Release()
	if room.done != nil {
		room.done()
		room.done = nil
	}
}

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
	lanes              lanes
	large, state, huge *bound.Claim
	chains             chainWeights // as the ledger weighs them
	wholeStates        chainWeights // what a fold would make of all their entries
	states             chainWeights // and of those that it has been given
	done               func()       // tells the server that this reader needs a core no longer; nil until it has been told of it
}

// chainWeights is a weight for each of some chains, and their sum.
type chainWeights struct {
	of    map[event.Entity]int64
	total int64
}

func (w *chainWeights) set(e event.Entity, weight int64) {
	if w.of == nil {
		w.of = map[event.Entity]int64{}
	}
	w.total += weight - w.of[e]
	w.of[e] = weight
}

func (l lanes) newChartRoom() *chartRoom {
	return &chartRoom{lanes: l, large: l.largeCharts.Claim(), state: l.largeStates.Claim(), huge: bound.Bulk.Claim()}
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
	room.chains.set(e, weigh())
	switch total := room.chains.total; {
	case total <= smallChartBytes:
		return nil
	case !abridged && !room.fitsWhole():
		return room.tooLarge()
	case abridged || total <= abridgedChartBytes:
		return room.large.Raise(ctx, min(total, abridgedChartBytes))
	}
	room.large.Release()
	room.state.Release()
	return room.huge.Raise(ctx, room.chains.total+room.wholeStates.total)
}

// admitState finds room for what a fold will make of a chain that has been read. Only its entries can show how much that
// is. It is told the weight for all of them, and for those that the fold is given.
func (room *chartRoom) admitState(ctx context.Context, e event.Entity, whole, given int64, abridged bool) error {
	room.wholeStates.set(e, whole)
	room.states.set(e, given)
	switch {
	case room.states.total <= smallStateBytes:
		return nil
	case !abridged && !room.fitsWhole():
		return room.tooLarge()
	case abridged || room.chains.total <= abridgedChartBytes:
		return room.state.Raise(ctx, room.states.total)
	}
	return room.huge.Raise(ctx, room.chains.total+room.wholeStates.total)
}

// fitsWhole reports whether the chains so far could be read and folded whole.
func (room *chartRoom) fitsWhole() bool {
	return room.chains.total <= room.lanes.largestChart && room.chains.total+room.wholeStates.total <= room.lanes.largestFold
}

// admitStream trades the room of an abridged chart for room in which to send all of it, which may take minutes.
// It reports whether that is enough for a page of each chain at once.
func (room *chartRoom) admitStream(ctx context.Context, chains []event.Entity) (allAtOnce bool, _ error) {
	var pages int64
	for _, e := range chains {
		pages += min(room.chains.of[e], room.lanes.chainPage)
	}
	most := mostStreamed * room.lanes.chainPage
	defer room.large.Release()
	defer room.state.Release()
	return pages <= most, room.huge.Raise(ctx, room.states.total+min(room.chains.total, abridgedChartBytes+min(pages, most)))
}

func (room *chartRoom) tooLarge() error {
	return reply.Errorf(http.StatusInsufficientStorage,
		"this chart takes over %d MiB, too much for one answer; ask for its end with ?last=10, or use an export", room.lanes.largestChart>>20)
}

func (room *chartRoom) release() {
	room.large.Release()
	room.state.Release()
	room.huge.Release()
	if room.done != nil {
		room.done()
		room.done = nil
	}
}

package api

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/export/jsontext"
)

// The lanes are sized for a server with 1 GiB, most of which its history may need.
const (
	exportsAtOnce = 2  // each keeps several pages decoded
	gapsAtOnce    = 4  // each may read every page that has a hole
	changesAtOnce = 4  // each keeps a page decoded, and a batch
	listsAtOnce   = 32 // boards and blood lists, which share their folds
	acrossAtOnce  = 4  // reports, questions and lists of patients; a question folds several charts at once
	chartsAtOnce  = 64
	writesAtOnce  = 512 // they spend most of their time waiting for phones

	// A chart or a write of up to smallBytes is bounded by the counts above, and never waits behind a large one.
	smallBytes      = 64 << 10
	smallChartBytes = 512 << 10
	// How many bytes of larger ones are in hand at once. A write is copied several times on its way to the disk.
	largeWriteBytes = 2 * event.MaxLine
	largeChartBytes = 112 << 20
	// abridgedChartBytes is the most that the end of a chart takes, however long the chart is.
	abridgedChartBytes = 36 << 20
	// Whole charts of more than that take their room from bound.Bulk, so that no other waits behind them.
	largestChart = 288 << 20
	// largestFold is the most that such a chart may take with its state. One that would take more is abridged.
	largestFold = 448 << 20
	// The states of other charts share largeStateBytes, unless they are small.
	smallStateBytes = 2 << 20
	largeStateBytes = 96 << 20
	// chainPage is the most of a chain that is read at once.
	chainPage = 28 << 20

	longestWork  = time.Minute
	longestStall = bound.Stall
	// longestPause is for a caller whose room nobody needs. At the slowest pace, it empties the system's buffers.
	longestPause = 30 * time.Minute
)

// lanes is the room that requests share.
type lanes struct {
	exports, gaps, lists, charts, writes *bound.Lane // in requests
	changes                              *bound.Lane // in requests
	across                               *bound.Lane // in requests too
	largeCharts, largeWrites             *bound.Lane // in bytes
	largeStates                          *bound.Lane // in bytes too
	abridgedWeight                       int         // that the fold of the end of a chart may keep
	largestChart                         int64       // in bytes, that is read whole
	largestFold                          int64       // in bytes, of that with its state
	chainPage                            int64       // in bytes
}

func newLanes() lanes {
	return lanes{
		exports:     bound.NewLane("exports", exportsAtOnce),
		gaps:        bound.NewLane("lists of gaps", gapsAtOnce),
		changes:     bound.NewLane("reads of the feed", changesAtOnce),
		lists:       bound.NewLane("boards and blood lists", listsAtOnce),
		across:      bound.NewLane("reports, questions and lists of patients", acrossAtOnce),
		charts:      bound.NewLane("charts", chartsAtOnce),
		writes:      bound.NewLane("writes", writesAtOnce),
		largeCharts: bound.NewLane("large charts", largeChartBytes),
		largeStates: bound.NewLane("long charts", largeStateBytes),
		largeWrites: bound.NewLane("large writes", largeWriteBytes),

		largestChart:   largestChart,
		largestFold:    largestFold,
		chainPage:      chainPage,
		abridgedWeight: abridgedChartBytes * 2 / 3,
	}
}

// admitWrites finds room for a large write before the bulk of it is read.
func (l lanes) admitWrites(next reply.Handler) reply.Handler {
	return l.writes.Guard(func(w http.ResponseWriter, r *http.Request) error {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(longestStall)) // only a test's recorder has none
		size := sizeOf(r)
		if size <= smallBytes {
			return next(w, r)
		}
		claim := l.largeWrites.Claim()
		defer claim.Release()
		if err := claim.Raise(r.Context(), min(size, event.MaxLine)); err != nil {
			// A caller that is still sending would see a broken connection, and not the refusal.
			_, _ = io.CopyN(io.Discard, r.Body, event.MaxLine)
			return err
		}
		return next(w, r)
	})
}

// sizeOf is the most that a request's body can be. If the caller has not said, it reads enough to tell a small one.
func sizeOf(r *http.Request) int64 {
	if r.ContentLength >= 0 {
		return r.ContentLength
	}
	body := bufio.NewReaderSize(r.Body, smallBytes+1)
	r.Body = io.NopCloser(body)
	if start, err := body.Peek(smallBytes + 1); errors.Is(err, io.EOF) {
		return int64(len(start))
	}
	return event.MaxLine
}

// quoteDeepBody puts in a string a body that an earlier release took and that JSON readers would give up on,
// and the whole chart with it.
func quoteDeepBody(r *record.Record) {
	if event.TooDeep(r.Body) {
		r.Body = append(jsontext.AppendString([]byte(`{"nested_too_deeply":`), string(r.Body)), '}')
	}
}

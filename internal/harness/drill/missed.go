package drill

import (
	"fmt"
	"math"
	"slices"

	"lifeboat/internal/harness/drill/bedside"
	"lifeboat/internal/harness/drill/logbook"
)

// The promised times, in seconds. Promise 13 allows a screen bedside.LagS.
const (
	seenWithNoServerS = 2 // promise 12
	protectedWithinS  = 2 // promise 13
	spreadPeriods     = 2 // promises 14 and 15, in sync periods
)

// A Miss is a promised time that was not kept. One with no promise is a server that took more memory than its machine has.
type Miss struct {
	Promise int     `json:"promise"`
	Measure string  `json:"measure"`          // the report's field
	Server  string  `json:"server,omitempty"` // if that is one of a rebuild's
	Took    float64 `json:"took"`             // in the field's unit; if it never came, the time that it was given
	Limit   float64 `json:"limit"`
	Never   bool    `json:"never,omitempty"` // the screens or the lists never came right
}

func (m Miss) String() string {
	of := ""
	if m.Server != "" {
		of = " of server " + m.Server
	}
	what := fmt.Sprint("promise ", m.Promise)
	if m.Promise == 0 {
		what = "its machine's memory"
	}
	if m.Never {
		return fmt.Sprintf("%s (%s%s had not come after %.0f s)", what, m.Measure, of, m.Took)
	}
	return fmt.Sprintf("%s (%s%s is %.0f, over %.0f)", what, m.Measure, of, m.Took, m.Limit)
}

// A survival is what the verdict needs to know of a run, beyond the report's own fields.
type survival struct {
	logbook.Losses
	enough  bool // phones survived for promises 14 and 15 to hold
	periodS float64

	memoryMiB int // the servers' machine has
}

// findMisses holds the report's times to the promises.
func (r *Report) findMisses(run survival) {
	r.Missed = []Miss{}
	hold := func(promise int, measure, server string, took, limit float64) {
		if took > limit {
			r.Missed = append(r.Missed, Miss{Promise: promise, Measure: measure, Server: server, Took: math.Ceil(took), Limit: limit})
		}
	}
	const seenMs, protectedMs = 1000 * bedside.LagS, 1000 * protectedWithinS
	if r.SeenP99Ms != nil {
		hold(12, "seen_p99_ms", "", *r.SeenP99Ms, 1000*seenWithNoServerS)
		hold(13, "copied_p99_ms", "", *r.CopiedP99Ms, protectedMs)
	}
	hold(13, "routine_seen_p99_ms", "", r.RoutineSeenP99Ms, seenMs)
	hold(13, "routine_protected_p99_ms", "", r.RoutineProtectedP99Ms, protectedMs)
	spreadS := spreadPeriods * run.periodS
	for _, rebuild := range r.Rebuilds {
		hold(0, "server_peak_mib", rebuild.Server, rebuild.ServerPeakMiB, float64(run.memoryMiB))
		hold(13, "rebuild_seen_p99_ms", rebuild.Server, rebuild.RebuildSeenP99Ms, seenMs)
		hold(13, "protected_p99_ms", rebuild.Server, rebuild.ProtectedP99Ms, protectedMs)
		r.Missed = append(r.Missed, neverRight(rebuild)...)
		if rebuild.SpreadS != nil {
			hold(14, "spread_s", rebuild.Server, *rebuild.SpreadS, spreadS)
		} else if rebuild.RebuildS != nil {
			hold(14, "spread_s", rebuild.Server, rebuild.LivedS, spreadS)
		}
	}
	// A write that was never called copied or safe may have had no holder in reach.
	if run.enough && run.Text.LongestProtected > spreadS {
		hold(14, "oldest_lost_s", "", r.OldestLostS, spreadS)
	}
	if run.enough && run.Pictures.LongestProtected > spreadS {
		hold(15, "oldest_picture_lost_s", "", r.OldestPictureLostS, spreadS)
	}
}

// neverRight names what did not come right after a server's start, if it was seen to be wrong later than a screen may be.
// The lists are promised before the history is back.
func neverRight(r Rebuild) (misses []Miss) {
	never := func(promise int, measure string, limit float64) {
		misses = append(misses, Miss{Promise: promise, Measure: measure, Server: r.Server, Took: math.Ceil(r.WatchedS), Limit: limit, Never: true})
	}
	if r.Spare {
		return nil
	}
	if r.CareReadyS == nil && r.CareWrongS != nil && *r.CareWrongS > bedside.LagS {
		never(13, "care_ready_s", bedside.LagS)
	}
	if r.BoardS == nil && r.SettledS != nil && r.WatchedS > *r.SettledS+bedside.LagS {
		never(5, "board_s", *r.SettledS+bedside.LagS)
	}
	return misses
}

// sawCareReady reports whether the screens and the lists were seen to come right after each server's start.
func (r *Report) sawCareReady() bool {
	return !slices.ContainsFunc(r.Rebuilds, func(one Rebuild) bool { return !one.Spare && (one.CareReadyS == nil || one.BoardS == nil) })
}

// Flawless reports whether no promise was missed, its times included, and nothing was lost for good.
func (r *Report) Flawless() bool { return r.OK() && len(r.Missed) == 0 && r.LostForGood == 0 }

// caveats says what was lost for good, and names each miss.
func (r *Report) caveats() (all []string) {
	if text := r.LostForGood - r.PicturesLostForGood; text > 0 {
		all = append(all, fmt.Sprintf("%d records were LOST FOR GOOD, up to %.0f s old", text, r.OldestLostS))
	}
	if r.PicturesLostForGood > 0 {
		all = append(all, fmt.Sprintf("%d of %d pictures were LOST FOR GOOD, up to %.0f s old", r.PicturesLostForGood, r.PicturesWritten, r.OldestPictureLostS))
	}
	for _, miss := range r.Missed {
		all = append(all, "MISSED "+miss.String())
	}
	return all
}

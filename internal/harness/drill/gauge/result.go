package gauge

import (
	"cmp"
	"math"
	"time"

	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/phases"
)

// A Result is what one server's start took. A time is null if it never came, as when the server died first.
type Result struct {
	Server   string  `json:"server"`
	StartedS float64 `json:"started_s"`
	Spare    bool    `json:"spare,omitempty"`

	RebuildS       *float64 `json:"rebuild_s"`
	EssentialsS    *float64 `json:"essentials_s"`
	AllPhonesS     *float64 `json:"all_phones_s"`
	BacklogSafeS   *float64 `json:"backlog_safe_s"`
	TermOpenS      *float64 `json:"term_open_s"`
	SettledS       *float64 `json:"settled_s"`
	ChartsInUseS   *float64 `json:"charts_in_use_s"`
	ProvedS        *float64 `json:"proved_s"`
	FirstReadMaxMs float64  `json:"first_read_max_ms"`
	SkippedS       float64  `json:"skipped_s"` // of the time until it had settled

	// What staff saw. The stage fills these in.
	CareReadyS         *float64 `json:"care_ready_s"`
	CareBackS          *float64 `json:"care_back_s"`
	CareWrongS         *float64 `json:"care_wrong_s"`
	BoardS             *float64 `json:"board_s"`
	SpreadS            *float64 `json:"spread_s"`
	RebuildSeenP50Ms   float64  `json:"rebuild_seen_p50_ms"`
	RebuildSeenP99Ms   float64  `json:"rebuild_seen_p99_ms"`
	RebuildSeenSamples int      `json:"rebuild_seen_samples"`
	ProtectedP50Ms     float64  `json:"protected_p50_ms"`
	ProtectedP99Ms     float64  `json:"protected_p99_ms"`
	ProtectedSamples   int      `json:"protected_samples"`
	WatchedS           float64  `json:"watched_s"`
	StillWrong         string   `json:"still_wrong,omitempty"`
	LivedS             float64  `json:"lived_s"`

	AllStampedP50Ms float64 `json:"all_stamped_p50_ms"`
	AllStampedP99Ms float64 `json:"all_stamped_p99_ms"`
	AllSafeP99Ms    float64 `json:"all_safe_p99_ms"`
	AllSamples      int     `json:"all_samples"`
	Air             Air     `json:"air"`

	// What was said until it had settled, and in all the time that the screens were watched. The stage fills these in.
	Messages        chatter.Table   `json:"messages"`
	WatchedMessages chatter.Table   `json:"watched_messages"`
	Spells          []chatter.Spell `json:"spells"`

	Time phases.Result `json:"time"` // where it went; the stage fills this in

	AirBytes      int64   `json:"air_bytes"`
	FetchedBytes  int64   `json:"fetched_bytes"`
	WriteP99Ms    float64 `json:"write_p99_ms"`
	WriteSamples  int     `json:"write_samples"`
	ServerCPUS    float64 `json:"server_cpu_s"`
	ServerPeakMiB float64 `json:"server_peak_mib"`
	LoopCPUS      float64 `json:"loop_cpu_s"` // until it had settled
	BusiestMinute

	// CheckpointMatches is the server's last word on the checkpoint from before it started. It is null if it found none.
	CheckpointMatches *bool `json:"checkpoint_matches"`
	CheckpointEvents  int   `json:"checkpoint_events"`

	AwakePhones int `json:"awake_phones"`
	Events      int `json:"events"` // that those phones held
	Floor

	Series []Point `json:"series"`
}

// A Floor is the yardstick of a rebuild. What cannot be measured is left out.
type Floor struct {
	ReferenceBytes      int64   `json:"reference_bytes,omitempty"`
	ReferenceEstimated  bool    `json:"reference_estimated,omitempty"`
	FloorS              float64 `json:"floor_s,omitempty"`
	RebuildOverFloor    float64 `json:"rebuild_over_floor,omitempty"`
	EssentialsOverFloor float64 `json:"essentials_over_floor,omitempty"`
	SettledOverFloor    float64 `json:"settled_over_floor,omitempty"`
	AirOverReference    float64 `json:"air_over_reference,omitempty"`
}

// A Point is one moment of a rebuild.
type Point struct {
	S                float64 `json:"s"`
	State            string  `json:"state"`
	Lacking          int     `json:"lacking"` // events that awake phones held
	LackingEssential int     `json:"lacking_essential"`
	Unsafe           int     `json:"unsafe"` // of their outboxes
	AirBytes         int64   `json:"air_bytes"`
	CPUS             float64 `json:"cpu_s"`
	LoopCPUS         float64 `json:"loop_cpu_s"`
}

// plot adds a point, at gaps that grow with the time so that a long rebuild has few.
func (g *Gauge) plot(r Reading, lacking, unsafe int) {
	s := r.T - g.start.T
	if n := len(g.series); n > 0 && lacking+unsafe > 0 && s < max(g.series[n-1].S+0.2, g.series[n-1].S*1.02) {
		return
	}
	g.series = append(g.series, Point{
		S: round(s), State: r.State, Lacking: lacking, LackingEssential: g.awake.yield.Bodies.Minus(r.Essential).Len(), Unsafe: unsafe,
		AirBytes: r.Air.Bytes() - g.start.Air.Bytes(), CPUS: r.Usage.CPUSeconds, LoopCPUS: round(r.Usage.LoopSeconds),
	})
}

// Result sums up. end is when the server died or the drill ended.
func (g *Gauge) Result(end float64) Result {
	g.mu.Lock()
	defer g.mu.Unlock()
	until := g.last
	rebuilt := logbook.Never
	if g.done != nil {
		until = *g.done
		rebuilt = g.done.T
	}
	if g.newcomers {
		g.reckonCame()
	}
	essentials := max(min(g.opened, rebuilt), g.awake.essentialsAt)
	all := max(rebuilt, g.came.paidAt)
	safe := g.start.T
	awake := 0
	for _, a := range g.accounts {
		if a.Awake {
			safe = max(safe, a.safeAt)
			awake++
		}
	}
	waits := g.book.StampWaits(g.opened, until.T, end)
	allStamped, allSafe := g.book.AllWaits(g.start.T, until.T, end)
	settled := *cmp.Or(g.settled, &g.last)
	proved := logbook.Never
	if g.proved != nil {
		proved = g.proved.T
	}
	return Result{
		LivedS: round(end - g.start.T), ProvedS: g.Since(proved), FirstReadMaxMs: round(g.slowestRead.Seconds() * 1000),
		SettledS: g.Since(max(rebuilt, safe)), ChartsInUseS: g.Since(g.chartsBackAt()), SkippedS: round(settled.Skipped - g.start.Skipped),
		AllStampedP50Ms: allStamped.P50Ms(),
		AllStampedP99Ms: allStamped.P99Ms(), AllSafeP99Ms: allSafe.P99Ms(), AllSamples: len(allSafe), Air: airBetween(g.start, settled),
		StartedS: round(g.start.T), Spare: until.Spare, AwakePhones: awake, Series: g.series,
		RebuildS: g.Since(rebuilt), EssentialsS: g.Since(essentials), AllPhonesS: g.Since(all),
		BacklogSafeS: g.Since(safe), TermOpenS: g.Since(g.opened),
		AirBytes: until.Air.Bytes() - g.start.Air.Bytes(), WriteP99Ms: waits.P99Ms(), WriteSamples: len(waits),
		FetchedBytes: until.Fetched, ServerCPUS: until.Usage.CPUSeconds, ServerPeakMiB: round(g.last.Usage.PeakMiB),
		LoopCPUS: round(settled.Usage.LoopSeconds), BusiestMinute: g.loop.busiest,
	}
}

// NoteFirstRead takes how long it took to read a chart just after the server said that it had the history.
func (g *Gauge) NoteFirstRead(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.slowestRead = max(g.slowestRead, took)
}

// Since is the seconds from the server's start to a time, or nil for Never.
func (g *Gauge) Since(t float64) *float64 {
	if t == logbook.Never {
		return nil
	}
	return new(round(t - g.start.T))
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// Lines marks the input lines that awake phones held, and counts them and their bytes.
func (g *Gauge) Lines() (held []bool, count int, bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.book.Each(func(boot *logbook.Boot) {
		for i, w := range boot.Writes {
			if w.Position.Term != 0 && g.awake.yield.Bodies.Has(w.Position) || g.awake.outboxes[boot.ID(i)] {
				held = append(held, make([]bool, max(0, int(w.Line)+1-len(held)))...)
				held[w.Line] = true
				count++
				bytes += int64(w.Bytes)
			}
		}
	})
	return held, count, bytes
}

// SetFloor works out the ratios from the reference size and the rate of all channels together, which is 0 for no limit.
func (r *Result) SetFloor(reference int64, estimated bool, mbitS float64) {
	r.ReferenceBytes = reference
	r.ReferenceEstimated = estimated
	r.AirOverReference = round(float64(r.AirBytes) / float64(reference))
	if mbitS == 0 {
		return
	}
	floor := float64(reference) * 8 / (mbitS * 1e6)
	r.FloorS = round(floor)
	if r.RebuildS != nil {
		r.RebuildOverFloor = round(*r.RebuildS / floor)
	}
	if r.SettledS != nil {
		r.SettledOverFloor = round(*r.SettledS / floor)
	}
	if r.EssentialsS != nil {
		r.EssentialsOverFloor = round(*r.EssentialsS / floor)
	}
}

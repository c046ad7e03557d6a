package drill

import (
	"fmt"
	"strings"

	"lifeboat/internal/harness/drill/bedside"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/judge"
)

// A Rebuild is what one start of a server took.
type Rebuild = gauge.Result

// A Report is what a drill found. The package's doc defines each field.
type Report struct {
	Name  string `json:"name"`
	Seed  uint64 `json:"seed"`
	State string `json:"state"`
	judge.Verdict
	// Missed is the promised times that were not kept. They do not make OK false.
	Missed []Miss `json:"missed"`

	PicturesWritten     int     `json:"pictures_written"`
	PicturesLostForGood int     `json:"pictures_lost_for_good"`
	OldestLostS         float64 `json:"oldest_lost_s"`
	OldestPictureLostS  float64 `json:"oldest_picture_lost_s"`

	// What the first server stated just before it died, and how many sets of phones that was tried on.
	PhonesNeeded              int      `json:"phones_needed"`
	PhonesNeededForEssentials int      `json:"phones_needed_for_essentials"`
	PhonesCounted             int      `json:"phones_counted"`
	PromisedUntilS            *float64 `json:"promised_until_s,omitempty"`
	PhoneDraws                int      `json:"phone_draws"`

	SafeP99Ms             float64 `json:"safe_p99_ms"`
	SafeSamples           int     `json:"safe_samples"`
	RoutineSeenP99Ms      float64 `json:"routine_seen_p99_ms"`
	RoutineProtectedP99Ms float64 `json:"routine_protected_p99_ms"`
	FrozenSafeP99Ms       float64 `json:"frozen_safe_p99_ms,omitempty"`
	FrozenSamples         int     `json:"frozen_samples,omitempty"`
	RoutineAirBytes       int64   `json:"routine_air_bytes"`
	RoutineAirShare       float64 `json:"routine_air_share"`
	PhonePeakMB           float64 `json:"phone_peak_mb"`
	ChartReadP99Ms        float64 `json:"chart_read_p99_ms,omitempty"`
	ChartReads            int     `json:"chart_reads,omitempty"`

	// The quiet mode, in the lead-in and in the outage's stretch of real time. Each is nil if no phone lay in a pocket throughout.
	Pockets       *Pockets `json:"pockets,omitempty"`
	OutagePockets *Pockets `json:"outage_pockets,omitempty"`

	// Copying between phones, in the stretch of the outage that was played in real time. They are nil if there was none.
	CopiedP99Ms    *float64 `json:"copied_p99_ms"`
	CopiedSamples  int      `json:"copied_samples"`
	SeenP99Ms      *float64 `json:"seen_p99_ms"`
	SeenSamples    int      `json:"seen_samples"`
	OutageAirShare *float64 `json:"outage_air_share"`

	// After the server's death or a jam. They are nil if that did not come in the real time that followed.
	CopiesRecoverS   *float64 `json:"copies_recover_s"`
	ViewRecoversS    *float64 `json:"view_recovers_s"`
	RecoveryWatchedS float64  `json:"recovery_watched_s"`

	// What was said in the lead-in, and in the outage's stretch of real time.
	RoutineMessages chatter.Table `json:"routine_messages"`
	OutageMessages  chatter.Table `json:"outage_messages,omitempty"`

	UnwrittenLines int      `json:"unwritten_lines"`
	EndedS         float64  `json:"ended_s"`
	TookS          float64  `json:"took_s"`
	Notes          []string `json:"notes,omitempty"`

	Rebuilds []Rebuild `json:"rebuilds"`
}

// String is the report in plain words, ending with the verdict.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-17s"+format+"\n", append([]any{label}, args...)...)
	}
	fmt.Fprintf(&b, "Drill %q, seed %d\n", r.Name, r.Seed)
	line("write to safe", "%.0f ms at p99, of %d writes", r.SafeP99Ms, r.SafeSamples)
	line("write to seen", "%.0f ms at p99, by the whole ward", r.RoutineSeenP99Ms)
	if r.FrozenSamples > 0 {
		line("with some frozen", "%.0f ms at p99, of %d writes on the other phones", r.FrozenSafeP99Ms, r.FrozenSamples)
	}
	line("routine traffic", "%.1f MB, and %.0f%% of the airtime just before the first fault", megabytes(r.RoutineAirBytes), 100*r.RoutineAirShare)
	line("  most of that", "%s", r.RoutineMessages.Heaviest())
	if r.CopiedP99Ms != nil {
		line("with no server", "copied in %.0f ms at p99, of %d writes, on %.0f%% of the airtime", *r.CopiedP99Ms, r.CopiedSamples, 100**r.OutageAirShare)
		line("", "seen by the whole ward in %.0f ms at p99, of %d records", *r.SeenP99Ms, r.SeenSamples)
		line("  most traffic", "%s", r.OutageMessages.Heaviest())
		line("back to normal", "copies %s; the view %s; watched for %.0f s", after(r.CopiesRecoverS), after(r.ViewRecoversS), r.RecoveryWatchedS)
	}
	inPockets := func(label string, p *Pockets) {
		if p != nil {
			line(label, "awake for %.2f%% of %.0f s (at most %.2f%%), and %.1f MB a day, of %d idle phones",
				100*p.AwakeShare, p.OverS, 100*p.MostAwakeShare, megabytes(p.BytesPerDay), p.Phones)
		}
	}
	inPockets("in a pocket", r.Pockets)
	inPockets("and no server", r.OutagePockets)
	line("fullest phone", "%.1f MB", r.PhonePeakMB)
	if r.PhonesNeeded > 0 {
		line("enough phones", "any %d of %d, or %d for the essentials; tried on %d draws", r.PhonesNeeded, r.PhonesCounted, r.PhonesNeededForEssentials, r.PhoneDraws)
	}
	if r.ChartReads > 0 {
		line("chart reads", "%.1f ms at p99, of %d", r.ChartReadP99Ms, r.ChartReads)
	}
	for _, rebuild := range r.Rebuilds {
		fmt.Fprintf(&b, "Server %s started at t=%.0f, when %d awake phones held %d events\n", rebuild.Server, rebuild.StartedS, rebuild.AwakePhones, rebuild.Events)
		line("care ready", "%s; if screens may be %d s behind, %s", after(rebuild.CareReadyS), bedside.SlackS, after(rebuild.CareBackS))
		line("board and report", "%s", after(rebuild.BoardS))
		if rebuild.StillWrong != "" {
			line("", "after %.0f s, %s", rebuild.WatchedS, rebuild.StillWrong)
		}
		line("meanwhile", "seen in %.0f ms at p99, of %d records; copied or safe in %.0f ms, of %d writes",
			rebuild.RebuildSeenP99Ms, rebuild.RebuildSeenSamples, rebuild.ProtectedP99Ms, rebuild.ProtectedSamples)
		line("in every ward", "%s", after(rebuild.SpreadS))
		line("rebuilt", "%s%s", after(rebuild.RebuildS), times(rebuild.RebuildOverFloor, fmt.Sprintf("the floor of %.1f s", rebuild.FloorS)))
		line("essentials", "%s%s", after(rebuild.EssentialsS), times(rebuild.EssentialsOverFloor, "the floor"))
		line("charts in use", "%s", after(rebuild.ChartsInUseS))
		line("all phones", "%s", after(rebuild.AllPhonesS))
		line("backlog safe", "%s", after(rebuild.BacklogSafeS))
		line("settled", "%s%s", after(rebuild.SettledS), times(rebuild.SettledOverFloor, "the floor"))
		if matches := rebuild.CheckpointMatches; matches != nil {
			line("checkpoint", "of %d events; it matches: %v, %s", rebuild.CheckpointEvents, *matches, after(rebuild.ProvedS))
		}
		line("first reads", "the slowest chart took %.0f ms", rebuild.FirstReadMaxMs)
		if rebuild.SkippedS > 0 {
			line("skipped", "%.0f s of that", rebuild.SkippedS)
		}
		line("on the air", "%.1f MB%s", megabytes(rebuild.AirBytes), times(rebuild.AirOverReference, "the reference size"))
		line("fetched", "%.1f MB of history and outboxes", megabytes(rebuild.FetchedBytes))
		line("every write", "stamped in %.0f ms and safe in %.0f ms at p99, of %d", rebuild.AllStampedP99Ms, rebuild.AllSafeP99Ms, rebuild.AllSamples)
		line("with no backlog", "stamped in %.0f ms at p99, of %d", rebuild.WriteP99Ms, rebuild.WriteSamples)
		line("server", "%.1f s of CPU, %.0f MiB", rebuild.ServerCPUS, rebuild.ServerPeakMiB)
		line("its loop", "%.1f s of CPU until settled; then %.0f%% of a core in its busiest %.0f s", rebuild.LoopCPUS, 100*rebuild.Share, rebuild.OverS)
		air := rebuild.Air
		line("airtime", "%-27s %-27s %s", "small turns", "large turns", "slow phones")
		line("  up", "%-27s %-27s %s", turns(air.UpSmall), turns(air.UpLarge), turns(air.UpSlow))
		line("  down", "%-27s %-27s %s", turns(air.DownSmall), turns(air.DownLarge), turns(air.DownSlow))
		line("  idle", "%4.1f s", air.IdleS)
		line("most traffic", "%s", rebuild.Messages.Heaviest())
	}
	for _, note := range r.Notes {
		fmt.Fprintln(&b, "Note:", note)
	}
	for _, finding := range r.Findings {
		fmt.Fprintln(&b, "Broken:", finding)
	}
	return b.String() + r.Summary()
}

// Summary is the verdict, on one line.
func (r *Report) Summary() string {
	counts := fmt.Sprintf("%d written, %d recovered, %d lost for good, %d listed as missing, %d phones unheard; the server says %q",
		r.Written, r.Recovered, r.LostForGood, r.MissingListed, r.Unheard, r.State)
	caveats := strings.Join(r.caveats(), "; ")
	switch {
	case r.Flawless() && r.sawCareReady():
		return "PASS: every promise held. " + counts
	case r.Flawless():
		return "PASS: no promise was missed, but care was not watched until it was ready. " + counts
	case r.OK():
		return fmt.Sprintf("PASS, BUT %s. %s", caveats, counts)
	case caveats != "":
		caveats = "; " + caveats
	}
	return fmt.Sprintf("FAIL: %d lost, %d duplicated, %d reordered, %d altered, %d false claims%s. %s",
		r.Lost, r.Duplicated, r.Reordered, r.Altered, r.FalseClaims, caveats, counts)
}

func megabytes(bytes int64) float64 { return float64(bytes) / handset.MB }

func turns(t gauge.Turns) string {
	return fmt.Sprintf("%4.1f s, %d with %.1f MB", t.AirtimeS, t.Turns, megabytes(t.Bytes))
}

func after(seconds *float64) string {
	if seconds == nil {
		return "not reached"
	}
	return fmt.Sprintf("after %.1f s", *seconds)
}

func times(ratio float64, yardstick string) string {
	if ratio == 0 {
		return ""
	}
	return fmt.Sprintf(", %.2f times %s", ratio, yardstick)
}

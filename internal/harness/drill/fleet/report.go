package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/fleet/tally"
)

// mostListed is how many of a group's rebuilds, and how many stragglers, a report gives in full.
const mostListed = 20

// A Report is what a fleet showed. The package's doc defines each field.
type Report struct {
	Name     string `json:"name"`
	Seed     uint64 `json:"seed"`
	Machines int    `json:"machines"`
	Sites    int    `json:"sites"`
	Phones   int    `json:"phones"`
	tally.Verdict

	MissingListed     int            `json:"missing_listed"`
	States            map[string]int `json:"states"`
	SitesUnjudged     int            `json:"sites_unjudged"`
	MachinesSilent    int            `json:"machines_silent"`
	MachinesRestarted int            `json:"machines_restarted"`
	PhonesLost        int            `json:"phones_lost"`
	PhonesUnenrolled  int            `json:"phones_unenrolled"`
	PhonesUnsettled   int            `json:"phones_unsettled"`
	PhonesWaiting     int            `json:"phones_waiting"`
	PhonesStranded    int            `json:"phones_stranded"`
	Uncopied          int            `json:"uncopied"`
	CopiedS           Spread         `json:"copied_s"`
	LagS              Spread         `json:"lag_s"`
	Stragglers        []Straggler    `json:"stragglers,omitempty"`
	Errors            []string       `json:"errors,omitempty"`

	Groups []GroupReport `json:"groups"`
	Plan   *plan.Plan    `json:"plan"`
}

// A Rebuild is what a site's last server took.
type Rebuild struct {
	Site   string `json:"site"`
	State  string `json:"state"`
	Phones int    `json:"phones"`
	Events int    `json:"events"`
	// Upset means that one of its machines was destroyed or lost power.
	Upset bool `json:"upset,omitempty"`

	TermOpenS     float64 `json:"term_open_s"`
	RebuildS      float64 `json:"rebuild_s"`
	FloorS        float64 `json:"floor_s"`
	OverFloor     float64 `json:"rebuild_over_floor"`
	AirBytes      int64   `json:"air_bytes,omitempty"`
	ServerCPUS    float64 `json:"server_cpu_s"`
	ServerPeakMiB float64 `json:"server_peak_mib"`
}

// A GroupReport is the spread of a group's rebuilds.
type GroupReport struct {
	Name       string    `json:"name"`
	Judged     int       `json:"judged"`
	Upset      int       `json:"upset"`
	RebuildS   Spread    `json:"rebuild_s"`
	OverFloor  Spread    `json:"rebuild_over_floor"`
	ServerCPUS Spread    `json:"server_cpu_s"`
	Slowest    []Rebuild `json:"slowest"`
}

// A Spread is some percentiles, by nearest rank.
type Spread struct {
	Best   float64 `json:"best"`
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	P99    float64 `json:"p99"`
	Worst  float64 `json:"worst"`
}

func summarize(name string, rebuilds []Rebuild) GroupReport {
	g := GroupReport{Name: name, Judged: len(rebuilds)}
	var seconds, ratios, cpu []float64
	for _, r := range rebuilds {
		seconds = append(seconds, r.RebuildS)
		ratios = append(ratios, r.OverFloor)
		cpu = append(cpu, r.ServerCPUS)
		if r.Upset {
			g.Upset++
		}
	}
	slices.SortStableFunc(rebuilds, func(a, b Rebuild) int { return cmp.Compare(b.RebuildS, a.RebuildS) })
	g.RebuildS = spreadOf(seconds)
	g.OverFloor = spreadOf(ratios)
	g.ServerCPUS = spreadOf(cpu)
	g.Slowest = rebuilds[:min(len(rebuilds), mostListed)]
	return g
}

func spreadOf(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return spreadBy(func(percent int) float64 { return values[max(1, (len(values)*percent+99)/100)-1] })
}

func spreadBy(at func(percent int) float64) Spread {
	return Spread{Best: at(0), Median: at(50), P90: at(90), P99: at(99), Worst: at(100)}
}

func (s Spread) String() string {
	return fmt.Sprintf("best %.1f, median %.1f, p90 %.1f, p99 %.1f, worst %.1f", s.Best, s.Median, s.P90, s.P99, s.Worst)
}

// OK reports whether every site was judged, with every phone in it, and kept every promise.
func (r *Report) OK() bool {
	return r.Verdict.OK() && r.SitesUnjudged+r.PhonesUnenrolled+len(r.Errors) == 0
}

// String is the report in plain words, ending with the verdict.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Fleet %q, seed %d: %d sites and %d phones on %d machines, of which %d restarted and %d left no result\n",
		r.Name, r.Seed, r.Sites, r.Phones, r.Machines, r.MachinesRestarted, r.MachinesSilent)
	fmt.Fprintf(&b, "  phones: %d lost, %d never enrolled, %d not settled by the lead-in, %d still waiting at the end\n",
		r.PhonesLost, r.PhonesUnenrolled, r.PhonesUnsettled, r.PhonesWaiting)
	fmt.Fprintf(&b, "  with no server: %d writes copied between phones, and %d rescued from lost ones\n", r.Copied, r.Rescued)
	fmt.Fprintf(&b, "    seconds to be copied: %s\n", r.CopiedS)
	fmt.Fprintf(&b, "    when the next server started: %d writes uncopied, and %d phones with none copied\n", r.Uncopied, r.PhonesStranded)
	fmt.Fprintf(&b, "  machines' lag, in seconds: %s\n", r.LagS)
	fmt.Fprintf(&b, "  servers: %v, %d not judged\n", r.States, r.SitesUnjudged)
	for _, g := range r.Groups {
		fmt.Fprintf(&b, "  %s, %d sites\n    seconds:    %s\n    over floor: %s\n", g.Name, g.Judged, g.RebuildS, g.OverFloor)
	}
	for _, s := range r.Stragglers {
		fmt.Fprintf(&b, "Waiting: %+v\n", s)
	}
	for _, line := range slices.Concat(r.Errors, r.Findings) {
		fmt.Fprintln(&b, "Broken:", line)
	}
	verdict := "FAIL"
	if r.OK() {
		verdict = "PASS"
	}
	fmt.Fprintf(&b, "%s: %d lost, %d duplicated, %d reordered, %d altered, %d false claims, %d unfinished. %d written, %d recovered, %d matched by digest",
		verdict, r.Lost, r.Duplicated, r.Reordered, r.Altered, r.FalseClaims, r.Unfinished, r.Written, r.Recovered, r.Matched)
	return b.String()
}

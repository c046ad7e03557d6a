package judge

import (
	"slices"

	"lifeboat/check/record"
)

var (
	oneHistory = Claim{6, "one fingerprint means one history, on any server at any time"}
	oneState   = Claim{6, "one fingerprint means one clinical state"}
	chartAgree = Claim{6, "a chart lists its events in the order of the final history"}
)

func judgeFingerprints(h *history, v *Verdict) {
	type key struct{ entity, fingerprint string }
	first := map[key]view{}
	for _, s := range h.from(record.Export, record.Chart) {
		if s.Fingerprint == "" || s.State == record.Rebuilding {
			continue
		}
		earlier, seen := first[key{s.Entity, s.Fingerprint}]
		if !seen {
			first[key{s.Entity, s.Fingerprint}] = s
			continue
		}
		v.hold(oneHistory, slices.EqualFunc(s.Lines, earlier.Lines, sameEvent), "%v differs from %v", s, earlier)
		if earlier.at < h.upgraded && s.at >= h.upgraded {
			first[key{s.Entity, s.Fingerprint}] = s // a later release may word the same state differently
		} else if s.Fold != "" && earlier.Fold != "" {
			v.hold(oneState, s.Fold == earlier.Fold, "%v differs from %v", s, earlier)
		}
	}
	judgeCharts(h, v)
}

func sameEvent(a, b *record.Line) bool {
	return a.ID == b.ID && a.Position == b.Position && a.Digest == b.Digest
}

// judgeCharts compares the final export with the last chart of each entity, which was read just before it.
func judgeCharts(h *history, v *Verdict) {
	charts := map[string]view{}
	for _, s := range h.from(record.Export, record.Chart) {
		if s.Source == record.Chart {
			charts[s.Entity] = s
		}
		if !s.Final {
			continue
		}
		place := s.places()
		for _, chart := range charts {
			sorted := slices.IsSortedFunc(chart.Lines, func(a, b *record.Line) int { return place[a.ID] - place[b.ID] })
			v.hold(chartAgree, sorted, "%v", chart)
		}
	}
}

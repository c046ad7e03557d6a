package gauge

// A BusiestMinute is the largest share of a core that the server's loop used in any minute of real time after it had
// settled. If no stretch of real time lasted a minute, it is of the longest one.
type BusiestMinute struct {
	Share float64 `json:"loop_busiest_share"`
	OverS float64 `json:"loop_busiest_over_s"`
}

// A loopWatch finds the busiest minute.
type loopWatch struct {
	busiest BusiestMinute
	skipped float64
	samples []loopSample // of the last minute, and none from before a skip
}

type loopSample struct{ t, used float64 }

func (w *loopWatch) observe(r Reading) {
	const minute = 60
	if r.Skipped != w.skipped {
		w.skipped = r.Skipped
		w.samples = nil
	}
	w.samples = append(w.samples, loopSample{r.T, r.Usage.LoopSeconds})
	for len(w.samples) > 1 && r.T-w.samples[1].t >= minute {
		w.samples = w.samples[1:]
	}
	length := r.T - w.samples[0].t
	if length <= 0 {
		return
	}
	now := BusiestMinute{Share: round((r.Usage.LoopSeconds - w.samples[0].used) / length), OverS: round(min(length, minute))}
	if now.OverS > w.busiest.OverS || now.OverS == w.busiest.OverS && now.Share > w.busiest.Share {
		w.busiest = now
	}
}

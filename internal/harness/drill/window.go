package drill

import (
	"slices"
	"time"

	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/stage"
)

// A window is a stretch of the run that is played in real time, so that its waits and its airtime can be measured.
type window struct {
	from, to float64
	airtimes []time.Duration // of each channel, when the window began
	airShare float64         // of the busiest channel
	airBytes int64           // all traffic up to the window's end, that of the history included

	messages chatter.Table // those before it, until it has ended; then its own

	pocketsBefore, pocketsAfter []stage.PocketReading
}

// measure puts a window of so many seconds on the agenda. It ends before any step that is added later for the same time.
func (a *agenda) measure(s *stage.Stage, end, seconds float64) *window {
	w := &window{}
	a.add(cue{at: end - seconds, do: func() error { return w.begin(s) }})
	a.add(cue{at: end, lead: seconds, do: func() error { return w.end(s) }})
	return w
}

func (w *window) begin(s *stage.Stage) error {
	w.from = s.Clock.T()
	w.messages = s.Chatter.Since(nil)
	w.pocketsBefore = s.ReadPockets()
	for _, c := range s.Channels {
		w.airtimes = append(w.airtimes, c.Counters().Airtime)
	}
	return nil
}

func (w *window) end(s *stage.Stage) error {
	w.to = s.Clock.T()
	w.messages = s.Chatter.Since(w.messages)
	w.pocketsAfter = s.ReadPockets()
	w.airBytes = s.Site.AirBytes + s.Traffic().Bytes()
	for i, c := range s.Channels {
		w.airShare = max(w.airShare, (c.Counters().Airtime-w.airtimes[i]).Seconds()/max(1, w.to-w.from))
	}
	return nil
}

// outageWindowEnd is when the measured stretch of the outage ends: just before the step that closes the longest quiet
// spell with no server. Whatever that step does, it finds the phones copying at their real pace. If steps come so thick
// that the stretch would begin before the outage, it is moved later. ok is false if no outage is long enough.
func outageWindowEnd(s *scenario.Scenario) (end float64, ok bool) {
	longest := 0.0
	for _, outage := range s.Outages() {
		earliest := outage.From + s.OutageRealS
		last := min(outage.To, s.RunS)
		if s.OutageRealS == 0 || last < earliest {
			continue
		}
		times := []float64{outage.From, last}
		for _, step := range s.Timeline {
			if outage.From < step.AtS && step.AtS < last {
				times = append(times, step.AtS)
			}
		}
		slices.Sort(times)
		for i, t := range times[1:] {
			if quiet := t - times[i]; quiet > longest {
				longest = quiet
				end = max(t-leadS, earliest)
			}
		}
	}
	return end, longest > 0
}

package drill

import (
	"math"

	"lifeboat/internal/harness/drill/bedside"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/scenario"
)

// recoveryRealS is the real time that follows the shock, where the outage's measured stretch does not give more.
const recoveryRealS = 60

// shockOf gives the time from which copies_recover_s and view_recovers_s count, and the latest to which they are followed.
// The shock is the end of the last channel_degraded, or else the death that began the last outage. ok is false if there is none.
func shockOf(s *scenario.Scenario) (at, until float64, ok bool) {
	outages := s.Outages()
	if len(outages) > 0 {
		at, ok = outages[len(outages)-1].From, true
	}
	for _, step := range s.Timeline {
		if step.Do == scenario.ChannelDegraded && step.Until() <= s.RunS {
			at, ok = step.Until(), true
		}
	}
	until = s.RunS
	for _, outage := range outages {
		if outage.Has(at) {
			until = min(until, outage.To)
		}
	}
	return at, until, ok && at <= s.RunS
}

// holdAfterShock keeps time real after the shock, unless the scenario measures no outage.
func (a *agenda) holdAfterShock(s *scenario.Scenario) {
	if at, until, ok := shockOf(s); ok && s.OutageRealS > 0 {
		end := min(at+recoveryRealS, at+s.WatchS, until)
		a.add(cue{at: end, lead: end - at, do: func() error { return nil }})
	}
}

// measureRecovery finds how long after the shock writes were again copied, and seen, in their promised times.
func (d *drill) measureRecovery(report *Report, stoppedAt float64) {
	at, until, ok := shockOf(d.Scenario)
	if !ok {
		return
	}
	until = min(until, d.stage.Clock.RealUntil(at), stoppedAt)
	since := func(t float64) *float64 {
		if t == logbook.Never {
			return nil
		}
		return new(math.Round((t-at)*10) / 10)
	}
	book := d.site.Book
	report.CopiesRecoverS = since(logbook.RecoveredAt(book.Protections(at, until), at, until, protectedWithinS))
	var sightings []logbook.Attempt
	for _, s := range book.Sightings(at, until, d.stage.Viewers()) {
		sightings = append(sightings, logbook.Attempt{Due: s.Due, Done: s.Seen})
	}
	report.ViewRecoversS = since(logbook.RecoveredAt(sightings, at, until, bedside.LagS))
	report.RecoveryWatchedS = math.Round(max(0, until-at))
}

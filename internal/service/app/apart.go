package app

import (
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A server's list has only the patients that it knows of. Any three phones that it does not hear may be saving more, with a
// second server. On an ordinary day most phones are silent, so the board warns only of those whose silence is unexplained.

const (
	// Phones that fell silent within this time of each other may have been cut off together.
	cutOffTogether = 30 * time.Second
	// At a large site three often walk out of reach at once, so it takes this part of its phones, up to a number.
	cutOffPart    = 15
	mostForCutOff = 16
)

// serverLacks says how a list that is level with the server's may still lack a patient, if it may.
func (a *App) serverLacks(engine phone.Status) phrase.Phrase {
	switch {
	case a.assurance(engine).Standing == gaps || engine.Standing == gaps:
		return phrase.Say("board.gaps")
	case a.unheardSinceTakeover() || a.lostTogether(engine):
		return phrase.Say("board.apart")
	}
	return ""
}

func (a *App) unheardSinceTakeover() (awaited bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { awaited = p.Roster().AwaitsSeveral() })
	return awaited
}

// lostTogether reports whether the server has lost several phones at about one time, without their being put away.
func (a *App) lostTogether(engine phone.Status) bool {
	var times []int64
	for _, s := range a.silences(engine) {
		if s.InUse {
			times = append(times, s.Heard)
		}
	}
	slices.Sort(times)
	return cutOff(times, engine.Phones)
}

// cutOff reports whether, of the times in order at which a site's phones were lost, too many are together for chance.
func cutOff(times []int64, phones int) bool {
	several := min(max(event.SafeCopies, phones/cutOffPart), mostForCutOff)
	for last := several - 1; last < len(times); last++ {
		if times[last]-times[last-(several-1)] <= cutOffTogether.Milliseconds() {
			return true
		}
	}
	return false
}

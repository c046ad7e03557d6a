package report

import (
	"fmt"
	"time"

	"lifeboat/internal/format/wire"
)

// Mirrored is what a mirror knows of its site, beside its copy of the history.
type Mirrored struct {
	Told      *wire.SiteStanding // the leader's last word, or nil if the mirror has never had one
	Online    bool               // it has a link to the leader
	Connected bool               // the leader answered just before the copy was read
}

// Standing is the one that the leader last gave, since no phone reports to a mirror. What the copy itself shows, which has so
// many events, can only make that worse.
func (m Mirrored) Standing(own Standing, events int) Standing {
	st := own
	st.State, st.AsOf, st.Stale, st.Unheard, st.Except = Rebuilding, time.Time{}, false, []string{}, []string{}
	if told := m.Told; told == nil {
		st.Except = append(st.Except, "whatever the site lacks or this mirror has yet to copy, since it has not been told the site's standing")
		if !m.Online && events > 0 { // as after an upgrade from 0.7.0, which stored no standing
			st.State = CaughtUp
			if own.Missing > 0 {
				st.State = Gaps
			}
		}
	} else {
		st.State, st.Missing, st.AsOf, st.Stale = State(told.State), told.Missing, time.UnixMilli(told.AsOf).UTC(), told.Stale
		st.Unheard, st.Except = append(st.Unheard, told.Caveats.Unheard...), append(st.Except, told.Caveats.Except...)
		if lacked := max(told.Events-events, own.Missing-told.Missing); lacked > 0 {
			st.Missing += lacked
			st.Except = append(st.Except, fmt.Sprintf("%d entries that this mirror's copy lacks", lacked))
			if !st.Unsettled() {
				st.State = Gaps
			}
		}
	}
	if !m.Connected {
		st.Stale = true
		st.Except = append(st.Except, "this mirror cannot reach the site, and lacks whatever has been written since it could")
	}
	if st.Best = CaughtUp; st.State == Whole {
		st.Best = Whole
	}
	return st
}

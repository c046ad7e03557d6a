package serverhost

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// meetPause has the server find, at its next input, that it has stood still. It returns the term that was open.
func (s testServer) meetPause() (before event.Term) {
	current, _ := s.currentRole()
	check(s.Do(s.t.Context(), func(core *server.Server) {
		before = core.Term()
		current.core.pauses.last = time.Now().Add(-2 * pauseAfter)
	}))
	return before
}

func TestTheCallerThatMeetsAPauseIsAnsweredInTheNextTerm(t *testing.T) {
	t.Parallel()
	alone, _ := newSite(t)
	eventually(t, "the lone server stamps", alone.stamping)
	field, _, _ := fieldAndHeadquarters(t, false)
	field.join(field.URL(), func(url string) bool { return url == field.URL() })
	eventually(t, "the server has heard its spare", field.hasPeers)
	for name, s := range map[string]testServer{"alone": alone, "with a spare": field} {
		before := s.meetPause()
		check(s.Do(t.Context(), func(core *server.Server) {
			if _, err := core.Submit("k", dose); err != nil || core.Term() <= before {
				t.Errorf("%s, a write in term %s, after a pause in %s, gives %v", name, core.Term(), before, err)
			}
		}))
	}
}

func TestAStandbyThatHasStoodStillAsksAgainBeforeItTakesOver(t *testing.T) {
	var v vigil
	now := time.Now()
	listen := func(d time.Duration) {
		for end := now.Add(d); now.Before(end); v.look(now, false) {
			now = now.Add(reviewEvery)
		}
	}
	expect := func(when string, unled time.Duration, awake bool) {
		t.Helper()
		if gotUnled, gotAwake := v.unledFor(now); gotUnled != unled || gotAwake != awake {
			t.Errorf("%s, it has heard no leader for %s, and is awake: %v", when, gotUnled, gotAwake)
		}
	}
	v.look(now, true)
	listen(time.Second)
	expect("at first", time.Second, true)
	now = now.Add(time.Minute)
	expect("before it has noticed a pause", time.Second, false)
	v.look(now, false)
	listen(time.Second)
	expect("just after", 2*time.Second, false)
	listen(time.Second)
	expect("later", 3*time.Second, true)
	v.look(now, true)
	expect("with a leader", 0, true)
}

package live

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
)

// A channel may be too narrow for all that a hub's members subscribe to. If every post then waited alike, all would be minutes
// late. So a hub measures how long its window has kept any member waiting, and holds more back as that grows.
//
// A post that is held back stays queued. So word of who has been heard still waits for it, and the app still doubts.

// A priority is a post's place in that order.
type priority int

const (
	wardCare priority = iota // of the member's own ward, and of what its staff have open; it is never held back
	siteWide                 // other wards' arrivals, blood and requests
	routine                  // notes and vital signs
	priorities
)

const (
	// Once turns are this late, a form has stopped waiting before its calls are answered or its chart's notes have come.
	formsFailAfter = formWaits - LongestTurn
	// Once they are this late, the air is left to each ward's own care.
	wardsOnlyAfter = 2 * LongestTurn
	// A member says that it is behind once it has waited this long, which no turn of a hub with air takes.
	behindAfter = 3 * LongestTurn
)

func priorityOf(topic post.Topic) priority {
	switch topic.Class() {
	case post.Routine:
		return routine
	case post.Site:
		return siteWide
	}
	return wardCare
}

// priorityOf is a topic's priority for one peer. Nothing is held back between hubs, or from a member to its hub.
func (f *feed) priorityOf(topic post.Topic) priority {
	if f.all || !f.started || slices.Contains(f.onScreen, topic) {
		return wardCare
	}
	return priorityOf(topic)
}

// priorityOfPost goes by the most pressing topic for which the peer wants it.
func (f *feed) priorityOfPost(it *Item) priority {
	best := routine
	for _, topic := range it.topics {
		if f.all || !f.started || f.topics[topic] {
			best = min(best, f.priorityOf(topic))
		}
	}
	return best
}

// noteOnScreen takes a member's word on which site-wide topics its staff have open, and moves up what waits on those.
func (f *feed) noteOnScreen(topics []post.Topic) {
	if slices.Equal(topics, f.onScreen) {
		return
	}
	waiting := f.late[siteWide]
	f.onScreen, f.late[siteWide] = topics, nil
	for _, it := range waiting {
		f.queue(it, false)
	}
	for i := range f.backlogs {
		f.backlogs[i].priority = f.priorityOf(f.backlogs[i].topic)
	}
}

// siteWideAmong gives each site-wide topic once. On the screens, those are the blood for a unit's check and the requests for a worklist.
func siteWideAmong(topics []post.Topic) (found []post.Topic) {
	for _, topic := range topics {
		if priorityOf(topic) == siteWide && !slices.Contains(found, topic) {
			found = append(found, topic)
		}
	}
	return found
}

// Behind reports whether the phone's hub has for some turns had posts that it has not sent, or has left a Watch unanswered.
// Any list may then lack a colleague's record.
func (v *View) Behind() bool {
	if v.hub || v.uplink == nil {
		return false
	}
	w := v.uplink.watch
	long := func(since time.Duration) bool { return v.time.Running-since > behindAfter }
	return w.behindSince != 0 && long(w.behindSince) || w.read < w.sent && long(w.waitsSince)
}

// waitsForWindow is holdsBack for a peer that has something to be sent. It notes since when that has been due.
func (v *View) waitsForWindow(p *peer) bool {
	f := &p.feed
	if !v.holdsBack(p) {
		f.heldSince = 0
		return false
	}
	if f.heldSince == 0 && v.time.Now >= f.slotAt {
		f.heldSince = v.time.Running
	}
	return true
}

// measureDelay finds none at a server, whose queues are of other things.
func (v *View) measureDelay() {
	v.delay = 0
	for _, p := range v.peers {
		if f := &p.feed; f.heldSince != 0 && !v.onServer {
			v.delay = max(v.delay, v.time.Running-f.heldSince)
		}
	}
}

// lowestSent is the last priority that is not being held back.
func (v *View) lowestSent() priority {
	switch {
	case v.delay >= wardsOnlyAfter:
		return wardCare
	case v.delay >= formsFailAfter:
		return siteWide
	}
	return routine
}

package sim

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// This file opens every phone's app on some charts, and makes the demands of promise 12.

const (
	// An app turns to other charts this often.
	turnPageEvery = 20 * time.Second
	// seenWithin is the promise's own time.
	seenWithin = 2 * time.Second
	// An app may not have been told of what was saved so shortly before its server went.
	savedNewsFor = 10 * time.Second
)

func init() {
	siteSteps["views_settle"] = (*World).viewsSettle
}

// A screen is what one boot of an app has been shown of its colleagues' writes.
type screen struct {
	page    int // which charts it is open on; zero until it has been opened
	phones  int // how many the roster had then
	charts  []event.Entity
	shown   map[event.ID]bool
	latest  map[event.Entity]event.ID // the last that came, of a colleague's
	checked time.Duration
}

func topicOf(chart event.Entity) post.Topic { return post.NewTopic(post.Chart, chart.Key) }

func topicsOf(e *event.Event) (topics []post.Topic) {
	for _, chart := range e.Entities {
		topics = append(topics, topicOf(chart))
	}
	return topics
}

// tendScreen has the app open on the first chart and on two in three of the rest, and checks each second what it claims of them.
func (d *device) tendScreen() {
	w, c := d.world, d.app
	s, members := &c.screen, c.engine.Roster().Members()
	if page := 1 + int(d.id%3) + int(w.now/turnPageEvery); page != s.page || len(members) != s.phones {
		s.page, s.phones, s.charts = page, len(members), nil
		var sub live.Subscription
		for n := range w.entities {
			if n == 0 || (n+page)%3 != 0 {
				s.charts, sub.Topics = append(s.charts, entity(n)), append(sub.Topics, topicOf(entity(n)))
			}
		}
		for _, m := range members {
			sub.Phones = append(sub.Phones, m.Phone)
		}
		c.engine.Mesh().View().Subscribe(sub)
	}
	if w.now-s.checked >= time.Second {
		s.checked = w.now
		c.checkHeard()
	}
}

// showPosts takes what has come for the screen.
func (c *client) showPosts() {
	for _, e := range c.engine.Mesh().View().TakeArrived() {
		c.screen.shown[e.ID] = true
		c.world.record.Fail(c.world.record.Posted(e))
		if e.ID.Phone != c.disk.truth.Enrolment {
			c.world.reach(WriteSeen)
			c.screen.noteLatest(&e)
		}
	}
}

// checkHeard holds an app to its word that it has all that some phone had written, on some charts, by some time.
func (c *client) checkHeard() {
	w, view := c.world, c.engine.Mesh().View()
	if !view.InTouch() {
		return
	}
	covered := slices.DeleteFunc(slices.Clone(c.screen.charts), func(chart event.Entity) bool { return !view.Covers(topicOf(chart)) })
	for _, author := range w.phones {
		if heard, ok := view.Heard(author.id); ok && author.app != c && w.vouchesForItself(author) {
			w.reach(HeardChecked)
			claim := check.View{Name: c.name, Charts: covered, Shown: c.screen.shown}
			w.record.Fail(w.record.Shows(claim, author.id, w.now-heard.Ago, heard.Unposted, author.saved.since))
		}
	}
}

// savedNews says which of a phone's safe writes it must still post: those of this boot, from its last moments with a server.
// A step of its clock may pass for more time than that.
type savedNews struct {
	since time.Duration
	ahead time.Duration // of the world's clock, the site's time as the phone has it
}

func (d *device) followSavedNews() {
	s, now := &d.saved, d.world.now
	if d.app.link != nil {
		s.since = max(s.since, now-savedNewsFor)
	}
	ahead := time.Duration(d.app.engine.SiteTime(d.world.clock(d.offset)))*time.Millisecond - now + d.offset // a server may correct a step between two ticks
	if s.ahead != 0 && ahead-s.ahead > time.Second {
		s.since = now + savedNewsFor // it may be told only after a slow sync of a write that it had saved before
	}
	s.ahead = ahead
}

// followSavedNewsInPause counts the time for which a paused phone's server is at work, since that passes its writes on.
func (d *device) followSavedNewsInPause() {
	if k := d.app.link; k != nil && !k.leader.ended && k.leader.paused == 0 {
		d.saved.since = max(d.saved.since, d.world.now-savedNewsFor)
	}
}

// vouchesForItself reports whether a phone has all its own writes that are not safe, on one device.
func (w *World) vouchesForItself(d *device) bool {
	return !w.copied[d.id] && !w.forgetful[d.id] && (d.app == nil || !d.disk.truth.Harmed())
}

// viewsSettle is a story's step for a site with no server. It ends every fault, and demands that every app then hears every
// phone. Each phone then writes, and every app that has that chart open must show it in the promised time.
func (w *World) viewsSettle(l line) {
	w.copiesSettle(l)
	sound := w.soundPhones()
	phones := slices.DeleteFunc(slices.Clone(sound), func(d *device) bool { return w.holders[d.id] || !d.sufficeWith(sound) || !w.vouchesForItself(d) })
	if len(phones) < 2 || !w.hasHub(sound) {
		return
	}
	steadySince := w.now
	w.record.Fail(w.waitFor(patience, func() error {
		if w.hasServer() {
			return nil
		}
		if err := hearEachOther(phones); err != nil {
			steadySince = w.now
			return err
		}
		if w.now-steadySince <= live.InTouchFor {
			return fmt.Errorf("%w: the apps do not stay in touch", check.ErrWaited)
		}
		return nil
	}))
	if w.hasServer() {
		return
	}
	w.wait(turnPageEvery - w.now%turnPageEvery + time.Second)
	for _, d := range phones {
		d.write(w.composePadded(w.dice.IntN(21))) // the time is promised for records, and not for pictures
	}
	limit := max(seenWithin, w.longestPath())
	w.wait(limit)
	for _, reader := range phones {
		for _, author := range phones {
			heard, _ := reader.app.engine.Mesh().View().Heard(author.id)
			claim := check.View{Name: reader.name, Charts: reader.app.screen.charts, Shown: reader.app.screen.shown}
			if err := w.record.Shows(claim, author.id, w.now, heard.Unposted, author.saved.since); err != nil && reader != author {
				w.record.Fail(fmt.Errorf("%w for %s: %w", check.ErrWaited, limit, err))
			}
		}
	}
	w.reach(ViewsDemanded)
}

// longestPath is how long the links and disks alone can keep a post that no phone holds back. It passes the promised time
// only where a phone has roamed to a slow link.
func (w *World) longestPath() time.Duration {
	var slowest time.Duration
	hubs := 0
	for _, d := range w.living() {
		if slowest = max(slowest, d.slowBy); d.chosenBy(w.native) {
			hubs++
		}
	}
	return time.Duration(1+min(hubs, 2)) * (w.latency + slowest + w.fsync)
}

func hearEachOther(phones []*device) error {
	for _, reader := range phones {
		view := reader.app.engine.Mesh().View()
		for _, author := range phones {
			if heard, ok := view.Heard(author.id); !ok || heard.Ago > live.InTouchFor || !view.InTouch() {
				return fmt.Errorf("%w: %s reaches a hub, and does not hear %s: %+v", check.ErrWaited, reader.name, author.name, heard)
			}
		}
	}
	return nil
}

// viewFacts counts, for a story, the colleagues' writes that a phone has been shown, and the other phones that it does not hear.
func (d *device) viewFacts() (seen, silent int) {
	for id := range d.app.screen.shown {
		if id.Phone != d.id {
			seen++
		}
	}
	view := d.app.engine.Mesh().View()
	for _, other := range d.world.phones {
		if heard, ok := view.Heard(other.id); other != d && (!ok || heard.Ago > live.InTouchFor || !view.InTouch()) {
			silent++
		}
	}
	return seen, silent
}

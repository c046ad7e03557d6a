package app

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file puts on the screens the posts that a relay passes on from colleagues. doubt.go says what may be missing from
// those, and stamped.go hands them over to the server's history.

// posted is the state of a colleague's record that has come with no stamp.
const posted event.State = "posted"

// view calls f with the engine's live view to itself.
func (a *App) view(f func(*live.View)) {
	a.host.Do(func(p *phone.Phone, now clock.Now) { f(p.Mesh().ViewAt(now)) })
}

func (a *App) inTouch() (inTouch bool) {
	a.view(func(v *live.View) { inTouch = v.InTouch() })
	return inTouch
}

// keepSubscribed follows the board and the open chart.
func (a *App) keepSubscribed(engine phone.Status) {
	if a.pace.subscribed != a.version && serving(engine) && a.subscriptionStands() {
		a.pace.subscribed = a.version
	}
	if a.pace.subscribed == 0 || a.pace.subscribed != a.version && !a.keepsSubscription() || a.subscription.served != serving(engine) {
		a.subscribe()
	}
}

// subscriptionStands reports whether, with a server, subscribe would find that nothing has changed. It does not go through the board.
func (a *App) subscriptionStands() bool {
	s := &a.subscription
	return s.served && s.requests == a.takesRequests && s.ward == a.board.Ward && s.bedWard == a.colleagues.scope.Ward &&
		a.board.subscribed && a.behind.ours != nil && slices.Equal(s.listed, a.behind.ourPatients) && slices.Equal(s.urgent, a.urgentCharts())
}

func (a *App) urgentCharts() []event.Entity {
	return slices.Concat(a.colleagues.scope.Charts, a.open.entities)
}

// A subscription is what the screens' topics are worked out from. It changes far less often than the screens do.
type subscription struct {
	served        bool
	requests      bool
	ward, bedWard string
	urgent        []event.Entity
	charts, left  map[event.Entity]bool
	glanced       map[event.Entity]bool // empty with a server
	phones        []event.PhoneID
	wardPhones    []event.PhoneID // those of them whose triage can bring a patient to the ward
	listed        []event.Entity  // those of the charts that the server's list gives to the ward; no topic rests on which they are
}

func (s *subscription) equal(t *subscription) bool {
	return s.served == t.served && s.requests == t.requests && s.ward == t.ward && s.bedWard == t.bedWard && slices.Equal(s.urgent, t.urgent) &&
		maps.Equal(s.charts, t.charts) && maps.Equal(s.left, t.left) && maps.Equal(s.glanced, t.glanced) &&
		slices.Equal(s.phones, t.phones) && slices.Equal(s.wardPhones, t.wardPhones)
}

// subscribe tells the engine which topics the screens rest on, if those have changed.
func (a *App) subscribe() {
	a.pace.subscribed = a.version
	s := subscription{
		served: serving(a.host.Status()), requests: a.takesRequests, ward: a.board.Ward, bedWard: a.colleagues.scope.Ward,
		urgent: a.urgentCharts(), charts: a.neededPatients(),
	}
	s.listed, a.subscription.listed = a.behind.ourPatients, a.behind.ourPatients
	a.board.subscribed = true
	if !s.served {
		s.glanced = a.glances.current()
	}
	for _, chart := range s.urgent {
		if record.TypeOf(chart) == record.PatientType {
			s.charts[chart] = true
		}
	}
	if s.left, s.phones, s.wardPhones = a.subscription.left, a.subscription.phones, a.subscription.wardPhones; s.served && s.equal(&a.subscription) {
		return // a server says which phones are silent, and who has come back
	}
	s.left, s.phones = map[event.Entity]bool{}, a.colleaguesOf(a.patientsOnScreens(), s.ward)
	s.wardPhones = a.colleaguesOf(nil, s.ward)
	for _, chart := range a.files().Left() {
		s.left[chart] = true
	}
	if !s.equal(&a.subscription) {
		a.subscription, a.colleagues.phones = s, s.phones
		sub := s.topics()
		a.view(func(v *live.View) { v.Subscribe(sub) })
	}
}

func (s *subscription) topics() live.Subscription {
	sub := live.Subscription{Phones: s.phones, Topics: []post.Topic{topics.Ward(s.ward)}, AtHubs: []post.Topic{topics.Patients, topics.Blood}}
	for _, chart := range s.urgent {
		sub.Urgent = append(sub.Urgent, topics.Care(chart)...)
		if record.TypeOf(chart) == record.PatientType {
			sub.Urgent = append(sub.Urgent, topics.Observations(chart))
		}
	}
	if s.requests {
		sub.Topics = append(sub.Topics, topics.Requests)
	}
	if s.bedWard != "" {
		sub.Urgent = append(sub.Urgent, topics.Ward(s.bedWard))
	}
	for chart := range s.charts {
		sub.Topics = append(sub.Topics, topics.BoardRow(chart)...)
	}
	for _, colleague := range s.wardPhones {
		sub.Topics = append(sub.Topics, topics.TriagesBy(colleague))
	}
	for chart := range s.glanced {
		sub.AtHubs = append(sub.AtHubs, topics.Bedside(chart))
	}
	for chart := range s.left { // they may come back, and until then they get no posts
		sub.AtHubs = append(sub.AtHubs, topics.Care(chart)...)
	}
	return sub
}

// filePosts puts colleagues' writes on their charts, and any of this phone's own that it no longer has.
func (a *App) filePosts() {
	var writes []event.Event
	a.view(func(v *live.View) { writes = v.TakeArrived() })
	if len(writes) == 0 || a.chartsErased {
		return
	}
	self := a.host.Status().Self
	ours := func(e *event.Entry, entity int) bool {
		var author roster.Member
		a.host.Do(func(p *phone.Phone, _ clock.Now) { author, _ = p.Roster().Member(e.ID.Phone) })
		numbered := *e
		if record.KindOf(e.Kind) == record.KindRegister { // a server would most likely number it first
			numbered.Counts = slices.Repeat([]uint32{1}, len(e.Entities))
		}
		return keeps(&numbered, entity, author, self)
	}
	for _, e := range writes {
		a.lastPosts[e.ID.Phone] = max(a.lastPosts[e.ID.Phone], e.Time)
		a.named.posts.Add(e.ID)
		own := e.ID.Phone == self.Phone
		if own && a.inOutbox(e.ID) || a.shutOut(e.ID) || !a.files().FilePost(e, now(), ours) {
			continue
		}
		if own {
			a.files().NoteOwnPost(e.ID)
		}
		a.saving.unsaved = true
		a.version++
	}
}

func (a *App) inOutbox(id event.ID) (found bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { _, found = p.OwnWrite(id) })
	return found
}

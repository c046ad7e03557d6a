package flow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A ward is one Wi-Fi channel that its phones' apps use all the time, in small messages that no pacer asks for. Each
// direction of each link takes turns with the others, at the costs of the drill's radio.
type ward struct {
	*Pacer
	dice    *rand.Rand
	phones  []*wardPhone
	ready   []*stream
	flying  []delivery
	freeAt  time.Duration
	played  time.Duration
	lag     time.Duration // the server reads what has come only this often, as a busy one does
	unread  []delivery
	uploads []*wardUpload

	history int             // bytes that have come
	waits   []time.Duration // of the apps' messages
}

type wardPhone struct {
	Link
	slow     bool
	up, down stream
	lastTurn time.Duration
	sent     int // bytes of history
}

type stream struct {
	phone   *wardPhone
	up      bool
	unsent  []*delivery
	wakesAt time.Duration
}

// A delivery is a message, and what its arrival brings about.
type delivery struct {
	bytes, left int
	at          time.Duration
	stream      *stream
	then        func(now time.Duration)
}

type wardUpload struct {
	phone   *wardPhone
	unasked int
	begun   bool
}

const (
	wardTrip   = 5 * ms
	answerSize = 100_000
)

func newWard(seed uint64) *ward {
	w := &ward{Pacer: NewNetwork().Near, dice: rand.New(rand.NewPCG(seed, 1))}
	for n := range 180 {
		p := &wardPhone{slow: n%9 == 0}
		p.up, p.down = stream{phone: p, up: true}, stream{phone: p}
		w.phones = append(w.phones, p)
		w.Greeted(0, &p.Link, wardTrip)
	}
	return w
}

func (w *ward) send(now time.Duration, s *stream, bytes int, then func(time.Duration)) {
	if !s.up {
		w.Sent(now, &s.phone.Link, bytes)
	}
	if len(s.unsent) == 0 {
		if s.wakesAt = now; !s.up && now-s.phone.lastTurn > 200*ms {
			s.wakesAt += 102*ms - now%(102*ms)
		}
		w.ready = append(w.ready, s)
	}
	s.unsent = append(s.unsent, &delivery{bytes: bytes, left: bytes, stream: s, then: then})
}

// turn puts the next stream that is awake on the air.
func (w *ward) turn(now time.Duration) {
	i := slices.IndexFunc(w.ready, func(s *stream) bool { return s.wakesAt <= now })
	if i < 0 {
		w.freeAt = now
		return
	}
	s, senders := w.ready[i], 1.0
	w.ready = slices.Delete(w.ready, i, i+1)
	for _, other := range w.ready {
		if other.up {
			senders++
		}
	}
	room, slowness := 6*packet, 1.0
	if s.phone.slow {
		room, slowness = packet, 10
	}
	bytes, done := 0, []*delivery{}
	for len(s.unsent) > 0 && bytes < room {
		d := s.unsent[0]
		taken := min(d.left, room-bytes)
		if bytes, d.left = bytes+taken, d.left-taken; d.left == 0 {
			done, s.unsent = append(done, d), s.unsent[1:]
		}
	}
	alone := 140_000 + 400*float64(bytes+90*(1+(bytes-1)/packet))
	w.freeAt += time.Duration(alone * slowness * (1 + 0.07*math.Log2(senders)))
	for _, d := range done {
		d.at = w.freeAt + wardTrip/2
		w.flying = append(w.flying, *d)
	}
	if s.phone.lastTurn = w.freeAt; len(s.unsent) > 0 {
		w.ready = append(w.ready, s)
	}
}

// chat has a phone ask something, or be asked. One answer in twenty is a list or a chart.
func (w *ward) chat(now time.Duration) {
	p, size := w.phones[w.dice.IntN(len(w.phones))], 400
	if w.dice.IntN(20) == 0 {
		size = 4000
	}
	w.send(now, &p.up, 150, func(asked time.Duration) {
		w.send(asked, &p.down, size, func(answered time.Duration) { w.waits = append(w.waits, answered-now) })
	})
}

// fetch goes on with an upload, or else starts one from a phone that is not known to be slow.
func (w *ward) fetch(now time.Duration) bool {
	w.uploads = slices.DeleteFunc(w.uploads, func(u *wardUpload) bool { return u.unasked == 0 || w.Slow(&u.phone.Link) })
	i := slices.IndexFunc(w.uploads, func(u *wardUpload) bool { return u.begun && w.Free(now, &u.phone.Link, true) })
	if i < 0 {
		free := slices.DeleteFunc(slices.Clone(w.phones), func(p *wardPhone) bool { return w.Slow(&p.Link) || !w.Free(now, &p.Link, true) })
		if len(w.uploads) > w.Depth() || len(free) == 0 {
			return false
		}
		next := free[w.dice.IntN(len(free))]
		if streaming := slices.IndexFunc(free, func(p *wardPhone) bool { return p.inFlight > 0 }); streaming >= 0 && w.dice.IntN(3) > 0 {
			next = free[streaming]
		}
		i, w.uploads = len(w.uploads), append(w.uploads, &wardUpload{phone: next, unasked: answerSize})
	}
	u := w.uploads[i]
	p, size := u.phone, min(w.Size(&u.phone.Link), u.unasked)
	r := w.Ask(now, &p.Link, Order{Bytes: size, Movable: true, Unready: !u.begun})
	u.unasked -= size
	p.sent += size
	w.send(now, &p.down, 40, func(now time.Duration) {
		first := min(size, 256)
		w.send(now, &p.up, first, func(now time.Duration) { w.Began(now, r, size); u.begun = true })
		w.send(now, &p.up, size-first, func(now time.Duration) { w.Done(now, r, now-r.began); w.history += size })
	})
	return true
}

// run has the apps begin so many exchanges in a second.
func (w *ward) run(end time.Duration, chats float64) {
	const step = 100 * time.Microsecond
	for now := w.played + step; now < end; now += step {
		if w.dice.Float64() < chats*step.Seconds() {
			w.chat(now)
		}
		news := now%(5*ms) == 0
		for ; len(w.flying) > 0 && w.flying[0].at <= now; w.flying = w.flying[1:] {
			if d := w.flying[0]; d.stream.up {
				w.unread = append(w.unread, d)
			} else {
				d.then(now)
			}
		}
		reads := w.lag == 0 || now%w.lag == 0
		for ; reads && len(w.unread) > 0; w.unread, news = w.unread[1:], true {
			w.Received(now, &w.unread[0].stream.phone.Link, w.unread[0].bytes)
			w.unread[0].then(now)
		}
		for reads && news && w.CanAsk(now) && w.fetch(now) {
		}
		if w.freeAt <= now {
			w.turn(now)
		}
	}
	w.played = end
	slices.Sort(w.waits)
}

func TestHistoryHasTheAirThatAppsLeave(t *testing.T) {
	const seconds = 20
	// Without collisions, an exchange takes 1.3 ms of the air, and the whole channel carries 2.25 MB of history in a second.
	for chats, leastKB := range map[float64]int{10: 2000, 300: 950, 500: 280} {
		w := newWard(1)
		w.run(seconds*time.Second, chats)
		if kB, p99 := w.history/seconds/1000, w.waits[len(w.waits)*99/100]; kB < leastKB || p99 > 230*ms {
			t.Errorf("with %v exchanges a second, history has %d kB a second, and the apps wait %v", chats, kB, p99)
		}
	}
}

func TestAppsMessagesMakeNoFastPhoneSlowAndHideNoSlowOne(t *testing.T) {
	w := newWard(1)
	w.run(20*time.Second, 550)
	for n, p := range w.phones {
		if p.Measured() && w.Slow(&p.Link) != p.slow {
			t.Errorf("phone %d is slow: %v", n, !p.slow)
		}
	}
}

func TestAPhoneThatTurnsSlowAmongBusyAppsIsFound(t *testing.T) {
	w := newWard(1)
	w.run(10*time.Second, 400)
	for _, p := range w.phones[:90] {
		p.slow, p.sent = true, 0
	}
	w.run(30*time.Second, 200)
	for n, p := range w.phones[:90] {
		if p.sent > answerSize {
			t.Errorf("phone %d has sent %d bytes since it turned slow", n, p.sent)
		}
	}
}

func TestAPhoneThatIsTimedInAJamDoesNotMakeTheUntimedOnesSeemSlow(t *testing.T) {
	p, now := NewNetwork().Near, time.Second
	p.Greeted(0, &Link{}, wardTrip)
	for _, spread := range []time.Duration{ms, ms, time.Second} {
		l := &Link{}
		r := p.Ask(now, l, Order{Bytes: leastRequest})
		for range 1000 {
			p.Received(now, &Link{}, 500)
		}
		now += time.Second + spread
		if p.Done(now, r, spread); p.Slow(l) != (spread > ms) || p.Airtime(l, leastRequest) > 40*ms {
			t.Errorf("after a spread of %v, a request is taken to need %v", spread, p.Airtime(l, leastRequest))
		}
	}
	if airtime := p.Airtime(&Link{}, leastRequest); airtime > quantum {
		t.Errorf("an untimed phone's request is taken to need %v", airtime)
	}
}

func TestHistoryThatIsStuckInAQueueMayBePassedByOneSender(t *testing.T) {
	p, holder, now := NewNetwork().Near, &Link{}, time.Second
	p.Greeted(0, holder, wardTrip)
	p.Done(now, p.Ask(now-quantum, holder, Order{Bytes: leastRequest}), ms)
	fill := func(room func(time.Duration) bool, movable bool) (requests int) {
		for ; room(now); requests++ {
			p.Ask(now, holder, Order{Bytes: 20_000, Movable: movable})
		}
		return requests
	}
	history := fill(p.CanAsk, true)
	if p.CanPass(now + quantum) {
		t.Error("it is passed at once")
	}
	now += 200 * ms
	for range 500 {
		p.Received(now, &Link{}, 500)
	}
	if passed := fill(p.CanPass, false); passed != history {
		t.Errorf("%d requests pass %d", passed, history)
	}
}

func TestABusyServerAsksForEnoughToCoverItsPauses(t *testing.T) {
	const seconds = 20
	for chats, leastKB := range map[float64]int{150: 1000, 300: 850} {
		w := newWard(1)
		w.lag = 80 * ms
		w.run(seconds*time.Second, chats)
		if kB, p99 := w.history/seconds/1000, w.waits[len(w.waits)*99/100]; kB < leastKB || p99 > 3*w.lag {
			t.Errorf("with %v exchanges a second, history has %d kB a second, and the apps wait %v", chats, kB, p99)
		}
	}
}

func TestAQueueStopsNoLookForOtherChannels(t *testing.T) {
	for now, want := range map[time.Duration]bool{2*lookLate + lookFor/2: true, 2*lookLate + 2*lookFor: false} {
		p := NewNetwork().Near
		p.Greeted(0, &Link{}, wardTrip)
		p.Ask(ms, &Link{}, Order{Bytes: leastRequest})
		p.Ask(now, &Link{}, Order{Bytes: 20_000, Movable: true})
		for range waitsKept {
			p.waits.note(now, time.Second)
		}
		if free := p.Free(now, &Link{}, true); free != want {
			t.Errorf("at %v, a second phone may send: %v", now, free)
		}
	}
}

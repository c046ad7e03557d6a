package stage

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
)

// A Phone is a handset with its place on the radio, and the faults that are on it.
type Phone struct {
	*handset.Handset
	N          int
	stage      *Stage
	rota       handset.Rota
	station    *radio.Station
	ward       string
	viewer     viewer
	wasOpen    atomic.Bool  // at its app's last turn
	searching  atomic.Bool  // see askForServers
	linksTaken atomic.Int32 // from other phones
	inTurns    atomic.Int64 // the time that its app's turns have taken, in real time
	disk       sync.Mutex   // held while the phone is enrolled, or given an image
	screen     sync.Mutex   // held while the phone is woken or put to sleep

	joining joining

	mu sync.Mutex // guards all below
	phoneState
	faults map[scenario.Action]int // how many steps of each kind are in force
	met    map[*Server]bool
}

type phoneState struct {
	channel, side   int
	identity        int  // the phone whose enrolment is on its disk
	present         bool // it has a disk that boots
	enrolled        bool // it is, or once was, on the roster
	invited         bool // by a step of the timeline
	writtenOff      bool
	harmed          bool // it has been lost, wiped, restored, corrupted or squeezed
	away, awake     bool
	pocketed        bool // it runs the quiet mode, and its screen is off
	offline         bool
	disturbed       float64 // when it was last anything but pocketed
	awakeUntil      float64
	unansweredSince float64 // when a browser's present run of failed dials began; infinite if there is none
}

// open reports whether the phone's app is on its screen.
func (s phoneState) open() bool { return s.present && s.awake && !s.pocketed }

func (s *Stage) newPhone(n int) *Phone {
	p := &Phone{N: n, stage: s, rota: handset.RotaOf(s.Scenario, n), faults: map[scenario.Action]int{}, met: map[*Server]bool{}}
	p.channel = s.Scenario.ChannelOf(n)
	p.identity = n
	p.ward = s.wardOf(n)
	p.viewer.filed = map[event.ID]filing{}
	p.awakeUntil = math.Inf(-1)
	p.unansweredSince = math.Inf(1)
	p.station = s.Channels[p.channel].AddStation(s.Scenario.SlowMbitS(p.channel, n))
	if s.Scenario.Phones.Wired.Has(n) {
		p.station.Wire()
	}
	p.Handset = handset.New(handset.Config{
		Dir: s.Site.PhoneDir(n), Engine: handset.EngineConfig(s.Scenario, n), Shortcuts: phone.Shortcuts{Unfold: s.pages.Unfold},
		Clock: s.Clock, Book: s.Site.Book,
		Dial: p.dial, Discover: p.discover, Peers: p.peerConfig(),
	})
	return p
}

func (p *Phone) boot(invitation *wire.Invitation) error {
	err := p.Boot(invitation)
	p.change(func() {
		p.present = err == nil
		p.enrolled = p.enrolled || invitation == nil
	})
	return err
}

func (p *Phone) dial(ctx context.Context, url string) (transport.Link, error) {
	dial := link.Dialer{Connect: p.station.Dial}.Dial
	if !p.stage.Scenario.Sync.Background {
		dial = p.dialAsBrowser
	}
	conn, err := p.stage.metered(dial, chatter.ToServer, chatter.FromServer)(ctx, url)
	for _, server := range p.stage.Live() {
		if err == nil && history.URL(server.address) == url {
			for _, heard := range []*Phone{p, p.stage.Phones[p.state().identity]} {
				heard.change(func() { heard.met[server] = true })
			}
			if server.Gauge != nil {
				server.Gauge.Came(p.N)
				conn = p.tapForPhases(conn, server)
			}
			conn = meteredLink{conn, &server.fetched}
		}
	}
	return conn, err
}

// metered counts a dialer's attempts, and all that crosses its links.
func (s *Stage) metered(dial transport.Dialer, out, in chatter.Way) transport.Dialer {
	return func(ctx context.Context, url string) (transport.Link, error) {
		s.Chatter.Count(out, chatter.Dial, 0)
		ctx, bill := radio.WithBill(ctx)
		conn, err := dial(ctx, url)
		if err != nil {
			return nil, err
		}
		return s.Chatter.Watch(conn, out, in, bill), nil
	}
}

// A meteredLink counts what a phone sends on request, which is history and outboxes, whether or not it arrives.
type meteredLink struct {
	transport.Link
	fetched *atomic.Int64
}

func (l meteredLink) Write(messages ...[]byte) error {
	for _, message := range messages {
		m, _ := wire.Decode(message) // the phone has just encoded it
		if chunk, ok := m.(*wire.Chunk); ok {
			l.fetched.Add(int64(len(chunk.Data)))
		}
	}
	return l.Link.Write(messages...)
}

// liveURLs is the addresses of the running servers.
func (s *Stage) liveURLs() (urls []string) {
	for _, server := range s.Live() {
		urls = append(urls, history.URL(server.address))
	}
	return urls
}

func (p *Phone) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.viewer.setOpen(p.open(), p.stage.Clock.T())
}

func (p *Phone) state() phoneState {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.phoneState
}

// suffers reports whether a step of any of these kinds is in force on the phone.
func (p *Phone) suffers(faults ...scenario.Action) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(faults, func(a scenario.Action) bool { return p.faults[a] > 0 })
}

// Met reports whether the phone has ever opened a link to the server.
func (p *Phone) Met(server *Server) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.met[server]
}

// linkable reports whether no fault stands between the phone and the server.
func (p *Phone) linkable(server *Server) bool {
	state := p.state()
	return state.present && state.side == int(server.side.Load()) && p.stage.Channels[state.channel].down.Load() == 0 &&
		!p.suffers(scenario.PhoneAsleep, scenario.PhoneOffline, scenario.PhonePowerCut, scenario.PhoneBlackholed, scenario.PhoneFrozen, scenario.DropReplies)
}

// Reaches reports whether the phone is awake, and can talk to the server.
func (p *Phone) Reaches(server *Server) bool { return p.state().awake && p.linkable(server) }

// InReach counts the phones that reach a server.
func (s *Stage) InReach(server *Server) (count int) {
	for _, p := range s.Phones {
		if p.Reaches(server) {
			count++
		}
	}
	return count
}

// WillReach reports whether the phone will be able to talk to the server by some time, if no more steps come.
func (p *Phone) WillReach(server *Server, by float64) bool {
	if !p.linkable(server) {
		return false
	}
	_, wakes := p.rota.NextWaking(p.stage.Clock.T(), min(by, p.stage.Clock.T()+86400))
	return wakes || p.state().awake || p.state().pocketed
}

// Tend wakes each phone, or lets it sleep, as its rota says for a stretch of time that ends now. A waking that fell
// within a skip is not missed: the phone has it now.
func (s *Stage) Tend(from, to float64, staggerSyncs bool) {
	lateWaking := s.lateWaking()
	for _, p := range s.Phones {
		if p.runsQuietMode() {
			p.tendPocket(from, to, staggerSyncs)
		}
		awake, toSync := p.rota.Awake(to)
		_, woke := p.rota.NextWaking(from, to)
		was := p.state().awake
		held := was && p.heldOpen()
		p.change(func() {
			p.away = p.rota.Away(to)
			if woke && !awake && !was {
				p.awakeUntil = to + lateWaking
				toSync = true
			}
			if held {
				p.awakeUntil = max(p.awakeUntil, to+screenHeldS)
			}
		})
		p.apply(awake, to)
		if toSync && !was || staggerSyncs && p.rota.SyncDue(from, to) {
			p.SyncNow()
		}
	}
}

// lateWaking is how long a phone stays awake for a waking that a skip stepped over. An app that would have found
// no server gets none, or more would be open when one starts than the scenario says.
func (s *Stage) lateWaking() float64 {
	if !s.Scenario.Sync.Background && len(s.Live()) == 0 {
		return 0
	}
	return handset.WakeS / 2
}

// wakeToWrite keeps the phone awake after a write that was due at some time.
func (p *Phone) wakeToWrite(due float64) {
	s := p.stage
	if s.Scenario.Sync.Background {
		p.keepAwake(s.Clock.T() + handset.WakeS)
	} else {
		p.keepAwake(max(due+handset.WakeS, s.Clock.T()+s.lateWaking()))
	}
}

// keepAwake wakes the phone until some time, unless it is away or a fault has it asleep.
func (p *Phone) keepAwake(until float64) {
	p.change(func() { p.awakeUntil = max(p.awakeUntil, until) })
	p.refresh()
}

func (p *Phone) refresh() {
	t := p.stage.Clock.T()
	awake, _ := p.rota.Awake(t)
	p.apply(awake, t)
}

// apply makes the radio and the screen agree with the phone's rota and faults.
func (p *Phone) apply(byRota bool, t float64) {
	p.screen.Lock()
	defer p.screen.Unlock()
	p.mu.Lock()
	was := p.phoneState
	dark := p.away || p.faults[scenario.PhoneAsleep]+p.faults[scenario.PhonePowerCut] > 0
	inUse := byRota || t < p.awakeUntil
	sleeps, _ := p.Sleep()
	p.pocketed = p.runsQuietMode() && p.present && !dark && !inUse
	if !p.pocketed {
		p.disturbed = t
	}
	p.awake = !dark && inUse || p.pocketed && !sleeps
	frozen := !p.awake && !p.pocketed && !p.stage.Scenario.Sync.Background // a browser does not let the app finish what it has begun
	p.offline = dark || frozen || p.faults[scenario.PhoneOffline] > 0
	now := p.phoneState
	p.mu.Unlock()
	if now.offline != was.offline {
		p.station.SetOffline(now.offline)
	}
	if now.awake != was.awake || now.pocketed != was.pocketed {
		p.change(func() { p.unansweredSince = math.Inf(1) })
	}
	if running := now.awake || now.pocketed; running != (was.awake || was.pocketed) {
		p.SetAwake(running)
	}
	if p.runsQuietMode() {
		p.SetDevice(quiet.Device{InUse: inUse, Offline: now.offline})
	}
}

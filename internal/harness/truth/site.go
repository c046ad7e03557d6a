package truth

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/service/api"
	"lifeboat/internal/service/app"
	"lifeboat/internal/storage/store/memstore"
)

// A site is a server and its apps. It must be made, used and closed in one synctest bubble.
type site struct {
	host    *memoryHost
	api     http.Handler // nil while the server is down
	devices map[Writer]*device
	air     air
	inReach bool // there is no server, and every phone can reach every other
	// skipped is the time between turns, in which nothing runs. It moves the calendar, and no timeout.
	skipped atomic.Int64
	system  clock.Source
}

// A device is one phone.
type device struct {
	*app.App
	skew   atomic.Int64 // of its clock
	slept  atomic.Int64 // the time that its monotonic clock has missed
	asleep bool         // between turns
	cutOff bool
	jumped bool // its clock has gone wrong since it was cut off
}

func newSite(c Conditions) *site {
	time.Sleep(time.Until(began.Add(-10 * time.Minute)))
	s := &site{system: clock.System(), devices: map[Writer]*device{}}
	s.host = newMemoryHost(s.now, rand.NewChaCha8([32]byte{c.keys}))
	s.api = api.Reads(s.host, slog.New(slog.DiscardHandler))
	if c.hasHubs() {
		for _, name := range hubNames {
			s.startHub(name)
			s.settle()
		}
	}
	for _, name := range phones {
		d := &device{}
		if name == c.WrongClock {
			d.skew.Store(int64(c.Skew))
		}
		s.enrol(name, d)
		s.settle()
	}
	return s
}

func (s *site) now() clock.Now {
	now := s.system()
	now.Skipped = time.Duration(s.skipped.Load())
	now.Wall += now.Skipped.Milliseconds()
	return now
}

func (s *site) enrol(name Writer, d *device) {
	records := memstore.New()
	check(s.host.do(func(srv *server.Server) {
		check(phone.Create(records, must(srv.Invite(string(name), name.ward(), true)), s.host.keys))
	}))
	ownClock := func() clock.Now {
		now := s.now()
		now.Wall += time.Duration(d.skew.Load()).Milliseconds()
		now.Skipped -= time.Duration(d.slept.Load())
		return now
	}
	d.App = must(app.Open(app.Config{
		Store: records, Cache: memstore.New(), Dial: s.host.dialer(name), DialHub: s.air.dialer(name), Origin: address, Zone: "UTC", Clock: ownClock,
	}))
	s.devices[name] = d
}

func (s *site) close() {
	for name, d := range s.devices {
		s.host.cut(name, true)
		d.Close()
	}
	for i, hub := range s.air.hubs {
		s.host.cut(hubNames[i], true)
		hub.Close()
	}
	time.Sleep(time.Minute) // for goroutines that wait on a timer
}

// skipTo moves the calendar on to a turn.
func (s *site) skipTo(t Turn) {
	skip := int64(t.Time().Sub(time.UnixMilli(s.now().Wall)))
	s.skipped.Add(skip)
	for _, d := range s.devices {
		if d.asleep {
			d.slept.Add(skip)
		}
	}
	s.pass(0)
}

// pass lets a little time go by.
func (s *site) pass(d time.Duration) {
	time.Sleep(d)
	_ = s.host.do(func(srv *server.Server) { srv.Tick(s.now()) }) // it may be down
	synctest.Wait()
}

// settle has the apps work, as their screens do, until each that has a server says that it lacks nothing and has sent all.
// They then go on for long enough to sync again, and to redraw the lines that they had put off.
func (s *site) settle() {
	const step, quietFor, limit = 2 * time.Second, 10 * time.Second, 4 * time.Minute
	for spent, quiet := time.Duration(0), time.Duration(0); quiet < quietFor; spent += step {
		quiet += step
		for name, d := range s.devices {
			status := d.work()
			if d.cutOff || status.Online && status.Local == 0 && status.Lacks == "" {
				continue
			}
			quiet = 0
			if spent > limit {
				panic(fmt.Sprintf("%s has not settled in %v: %+v", name, limit, status))
			}
		}
		s.pass(step)
	}
}

func (d *device) work() (status app.Status) {
	for status.Busy = true; status.Busy; {
		status = must(d.Work(app.Occasion{Visible: true}))
		synctest.Wait()
	}
	return status
}

// call makes one of the screens' calls.
func (d *device) call(method string, argument any) []byte {
	return must(d.Call(method, must(json.Marshal(argument))))
}

// get reads from the API.
func (s *site) get(path string) []byte {
	answer := httptest.NewRecorder()
	s.api.ServeHTTP(answer, must(http.NewRequest(http.MethodGet, path, nil)))
	if answer.Code != http.StatusOK && answer.Code != http.StatusNotFound {
		panic(fmt.Sprintf("GET %s: %d %s", path, answer.Code, answer.Body))
	}
	return answer.Body.Bytes()
}

func (s *site) begin(o Outage) {
	s.air.regroup(o.groups())
	s.inReach = o.Reach == Together
	for _, name := range hubNames {
		s.host.cut(name, o.ServerDown)
	}
	for _, name := range o.Phones {
		s.host.cut(name, true)
		s.devices[name].cutOff = true
		s.devices[name].asleep = o.Asleep
	}
	synctest.Wait()
	if o.ServerDown {
		s.host.stop()
		s.api = nil
	}
	first := s.devices[o.Phones[0]]
	first.skew.Add(int64(o.Jump))
	first.jumped = o.Jump != 0
	s.settle()
}

// end lets the phones back one at a time, so that their writes are stamped author by author.
func (s *site) end(o Outage) {
	first := s.devices[o.Phones[0]]
	first.skew.Add(-int64(o.Jump))
	first.jumped = false
	if o.ServerDown {
		s.host.start(o.Replaced)
		s.api = api.Reads(s.host, slog.New(slog.DiscardHandler))
	}
	s.inReach = false
	for _, name := range o.Phones {
		const secondsToRedial = 8
		s.host.cut(name, false)
		s.devices[name].cutOff = false
		s.devices[name].asleep = false
		for range secondsToRedial {
			s.pass(time.Second)
		}
	}
	for _, name := range hubNames {
		s.host.cut(name, false)
	}
	s.air.regroup(nil)
	s.settle()
}

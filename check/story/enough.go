//go:build unix

package story

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// anyFewPhonesRebuild tries the server's own word on how many phones a rebuild needs. Each time the server dies under
// load, and only so many phones, drawn afresh, meet its replacement.
func (s *site) anyFewPhonesRebuild() {
	v := s.servers[0]
	s.outgrowTheWindow(v)
	for range 3 {
		s.settle(false)
		owed := s.served(v)
		s.busy()
		s.pause(8 * time.Second) // at least two syncs, so that the freshest phone's is after all that is owed
		needed := s.phonesNeeded(v)
		s.fault(record.Fault{What: "every phone killed at once"})
		killPhones(s.phones...)
		s.destroy(v)

		drawn := s.draw(len(s.phones))
		few := drawn[:needed]
		rest := drawn[needed:]
		unreadable := maps.Clone(owed)
		for _, p := range few {
			strike(unreadable, s.held(p))
		}
		s.expect(10, "a few phones, read one by one, do not give the old pages", unless(len(unreadable) > 0, "they give all %d events", len(owed)))
		s.serve(v)
		s.work(few...)
		s.expect(8, "so many phones, whichever they are, bring back all that was synced", s.bringsBack(v, owed))
		status := get(v.api.Status(s.ctx))
		unnamed := slices.ContainsFunc(rest, func(p *phone) bool { return !slices.Contains(status.Unheard, p.name) })
		s.expect(4, "a server that lacks phones is not whole", unless(status.State != record.Whole && !unnamed, "%+v", status.Standing))
		s.work(rest...)
		s.recovers(v)
	}
}

// outgrowTheWindow closes more pages than the phones have room to keep readable. The bodies are too small to be photos.
func (s *site) outgrowTheWindow(v *server) {
	s.settle(false)
	s.setBudget(s.phones, "20MB")
	for i := range 600 {
		s.phones[i%len(s.phones)].write("P-bulk", s.largeBody(16<<10), "")
	}
	s.settle(false)
	s.crash(v) // which closes the page that was being filled
	s.serve(v)
}

// A promise is how many of which phones `lifeboat status` says that a rebuild needs.
type promise struct {
	Needed  int       `json:"phones_needed"`
	Counted []string  `json:"counted_phones"`
	Until   time.Time `json:"promised_until"`
}

// phonesNeeded waits for a promise that counts every phone, needs at most half of them, and sets no limit.
func (s *site) phonesNeeded(v *server) int {
	for deadline := time.Now().Add(patience); ; s.pause(time.Second) {
		var status struct {
			Promise promise `json:"if_server_died"`
		}
		must(json.Unmarshal([]byte(s.run("status", "--json", "--data", v.dir)), &status))
		said := status.Promise
		uncounted := slices.ContainsFunc(s.phones, func(p *phone) bool { return !slices.Contains(said.Counted, p.name) })
		if said.Needed > 0 && said.Needed <= len(s.phones)/2 && said.Until.IsZero() && !uncounted {
			return said.Needed
		}
		must(unless(time.Now().Before(deadline), "a site at work promises only %+v", said))
	}
}

// bringsBack waits for a server to have some events.
func (s *site) bringsBack(v *server, owed map[string]bool) error {
	lacking := maps.Clone(owed)
	if err := s.await(v, func(status client.Status) bool { return status.Events >= len(owed) }); err != nil {
		return err
	}
	for deadline := time.Now().Add(patience); len(lacking) > 0 && time.Now().Before(deadline); s.pause(time.Second) {
		strike(lacking, s.served(v))
	}
	return unless(len(lacking) == 0, "%d of %d events are not back", len(lacking), len(owed))
}

// served gives the ids of the events that a running server has, but for large notes. The promise leaves those out, as it does photos.
func (s *site) served(v *server) map[string]bool {
	const large = 32 << 10
	ids := map[string]bool{}
	for line := range strings.Lines(s.run("export", "--partial", "--data", v.dir)) {
		var event struct {
			ID, Kind string
			Body     json.RawMessage
		}
		must(json.Unmarshal([]byte(line), &event))
		if event.Kind != "note" || len(event.Body) < large {
			ids[event.ID] = true
		}
	}
	return ids
}

// strike takes some ids off a list.
func strike(list, ids map[string]bool) {
	maps.DeleteFunc(list, func(id string, _ bool) bool { return ids[id] })
}

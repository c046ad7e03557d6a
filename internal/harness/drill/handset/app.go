package handset

import (
	"encoding/json"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app"
	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// Charts is the records of an app's chart cache. Nil is an empty one.
type Charts map[string][]byte

// An Installation is how the product's app is put on a handset.
type Installation struct {
	Charts Charts // what the app starts from, at each boot
	Filed  func(chart event.Entity, e *event.Entry)
	// Hurried, if set, reports whether more time is to be skipped before anybody looks at a board.
	Hurried func() bool
	// These are nil if it shares no decoding.
	Reader app.Reader
	Decode func(frames [][]byte, decode func() []event.Entry) []event.Entry

	bequeaths bool // see uninstall
}

// putsOff leaves for later the folding of records that put nobody on a board or off it.
func (i *Installation) putsOff(e *event.Entry) bool {
	return i.Hurried != nil && i.Hurried() && (e == nil || isRoutine(e.Kind))
}

// Install starts the app, now and at every later boot, in place of any that is running.
func (h *Handset) Install(install Installation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.installed = &install
	h.startApp()
}

// uninstall stops the app of a phone that is on, and returns its charts.
func (h *Handset) uninstall() Charts {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.app.Swap(nil).Bequeath()
	h.installed = nil
	charts := Charts{}
	for key := range h.charts.List() {
		charts[key], _ = h.charts.Get(key) // no fault is planted in it
	}
	return charts
}

func (h *Handset) startApp() {
	h.stopApp()
	if h.installed == nil || h.host == nil {
		return
	}
	h.charts = memstore.New()
	for key, value := range h.installed.Charts {
		h.charts.Put(key, value)
	}
	var charts store.Store = h.charts
	if !h.installed.bequeaths {
		charts = forgetfulStore{charts}
	}
	h.app.Store(app.Attach(h.host, charts, app.Hooks{
		Filed: h.installed.Filed, Reader: h.installed.Reader, Resubscribe: resubscribeEvery, Recount: recountEvery, NoInbox: true,
		Charts: chartcache.Shortcuts{Abridge: abridge, Decode: h.installed.Decode, MoreDecoded: moreDecoded}, PutsOff: h.installed.putsOff,
	}))
}

func (h *Handset) stopApp() {
	if running := h.app.Swap(nil); running != nil {
		running.Detach()
	}
}

// App is nil unless the phone is on and has the app.
func (h *Handset) App() *app.Guest { return h.app.Load() }

// Confirm has the app check a dose as its form would. That takes up to 3 s.
func (h *Handset) Confirm(dose workload.Event) {
	write, err := json.Marshal(struct {
		event.Entity
		Kind string          `json:"kind"`
		Body json.RawMessage `json:"body"`
	}{dose.Write.Entities[0], dose.Write.Kind, dose.Write.Body})
	if running := h.App(); running != nil && err == nil {
		running.Confirm(dose.Write.Entities[0], write)
	}
}

// hollow empties the notes and vital signs that a server has sent. They have crossed the air, and hundreds of apps
// would only keep them in memory.
func hollow(charts []phone.Chart) {
	for _, chart := range charts {
		for i := range chart.Entries {
			hollowEntry(&chart.Entries[i])
		}
	}
}

func hollowEntry(e *event.Entry) {
	if e.Body != nil && record.Observation(e.Kind) {
		e.Body = []byte("{}")
	}
}

// moreDecoded makes room for a ward's busy charts. All of them would take a Ridgeback 6 GB.
const moreDecoded = 24_000

// A forgetfulStore drops what an app stores against a restart, since every boot starts from the Installation's charts.
type forgetfulStore struct{ store.Store }

func (forgetfulStore) Put(string, []byte) {}

// recountEvery spares the apps a look at each of some thousands of charts at every turn.
const recountEvery = 8 * time.Second

// resubscribeEvery spares the apps half of their work in an outage. A patient who comes is still subscribed to at once.
const resubscribeEvery = 4 * time.Second

// recordsFolded is how many of a chart's latest records its fold has, beside those that say who and where the patient is.
const recordsFolded = 24

// abridge spares the apps most of their folding, which each would do on its own processor. What an app asks of the air
// depends on who is in which ward and on what its charts lack, and not on the rest of a long stay.
func abridge(stamps []event.Entry) (kept []event.Entry) {
	older := max(0, len(stamps)-recordsFolded)
	for i := range stamps[:older] {
		if !isRoutine(stamps[i].Kind) {
			kept = append(kept, stamps[i])
		}
	}
	return append(kept, stamps[older:]...)
}

func isRoutine(kind string) bool {
	switch kind {
	case record.KindNote, record.KindVitals, record.KindDose, record.KindOrder, record.KindTriage, record.KindSurgery, record.KindTransfusion, workload.KindPhoto:
		return true
	}
	return false
}

// postsKept covers the writes of one hop.
const postsKept = 1 << 17

// SharedChecks lets a site's phones share the checking of each post's signature, which each would do on its own processor.
func SharedChecks() func(hash uint64, check func() (*live.Item, error)) (*live.Item, error) {
	checked, _ := lru.New[uint64, *live.Item](postsKept) // fails only for a size below 1
	return func(hash uint64, check func() (*live.Item, error)) (*live.Item, error) {
		if it, found := checked.Get(hash); found {
			return it, nil
		}
		it, err := check()
		if err == nil {
			checked.Add(hash, it)
		}
		return it, err
	}
}

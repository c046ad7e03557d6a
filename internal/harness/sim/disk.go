package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// The first letters of a store's keys.
const (
	runKeys    = "r"
	shareKeys  = "y"
	pileKeys   = "sy"
	outboxKeys = "o"
	rosterKeys = "t"
)

// A library has decoded every run that any disk has been given, once.
type library struct {
	byValue map[string][]event.Entry
	byKey   map[string][]event.Entry
	seals   []run.Seal
	forged  map[uint64]bool    // the seals that the simulator made itself
	whole   map[uint64]run.Run // by seal
	coders  map[share.Block]*share.Coder
	shares  map[string]share.Item // by key

	forgedShares map[forgedShare]bool
}

func newLibrary() library {
	return library{
		byValue: map[string][]event.Entry{}, byKey: map[string][]event.Entry{}, forged: map[uint64]bool{},
		whole: map[uint64]run.Run{}, coders: map[share.Block]*share.Coder{}, shares: map[string]share.Item{},
		forgedShares: map[forgedShare]bool{},
	}
}

// isHistory reports whether a key is that of a run or of a share.
func isHistory(key string) bool {
	return strings.HasPrefix(key, runKeys) || strings.HasPrefix(key, shareKeys)
}

// A disk is a store that tells the record what it holds.
type disk struct {
	*memstore.Store
	world   *World
	truth   *check.Disk
	touched map[string]bool // runs put or deleted since the last sync; true if one was there at the end of a batch
	held    map[string]int  // the size of each run
	peak    int             // the most that runs have come to at the end of a batch, since the last sync
	rotten  map[string]bool
	spoiled map[string]bool // shares that cannot be read, or whose symbols are not what their keys say
	// cutFromForgery is the shares that are right, and may have the proof of one that was not.
	cutFromForgery map[string]bool
	standing       standing
	reported       standing                // as it was at the last report that a server had
	cramped        func(runBytes int) bool // whether a phone's budget may be too small for its runs
	full           int
	carriedChanged bool // since the last sync
	readFaults
	slowBy time.Duration // the least that a sync takes
}

func (w *World) newDisk(name string, enrolment event.PhoneID, st *memstore.Store) *disk {
	return &disk{
		Store: st, world: w, truth: w.record.NewDisk(name, enrolment),
		touched: map[string]bool{}, held: map[string]int{}, rotten: map[string]bool{}, spoiled: map[string]bool{},
		cutFromForgery: map[string]bool{},
	}
}

// Put implements store.Store.
func (d *disk) Put(key string, value []byte) {
	d.Store.Put(key, value)
	d.carriedChanged = d.carriedChanged || strings.HasPrefix(key, carriedKeys)
	if strings.HasPrefix(key, shareKeys) && d.truth.Enrolment != 0 {
		d.examineShare(key)
		d.noteShare(key)
		d.touch(key)
	}
	if !strings.HasPrefix(key, runKeys) {
		return
	}
	lib := &d.world.library
	entries, known := lib.byValue[string(value)]
	if !known {
		var r run.Run
		if pack.Load(d.Store, key, &r) != nil || lib.forged[r.Seal.ID()] && d.truth.Enrolment != 0 {
			return
		}
		for _, key := range holderKeys {
			r = key.Decrypt(r)
		}
		entries, _ = r.Open() // a server keeps a forged slice until it tries to open it
		d.world.record.Stamped(entries)
		lib.byValue[string(value)] = entries
		lib.seals = append(lib.seals, r.Seal)
		if r.Parts().Has(run.Whole) {
			lib.whole[r.Seal.ID()] = r
			d.world.record.Sealed(r.Seal.ID(), entries)
		}
		if len(r.Omitted()) > 0 {
			d.world.reach(HeldApart)
		}
	}
	lib.byKey[key] = entries
	d.touch(key)
	d.truth.Given(entries)
}

// Delete implements store.Store.
func (d *disk) Delete(key string) {
	d.Store.Delete(key)
	d.carriedChanged = d.carriedChanged || strings.HasPrefix(key, carriedKeys)
	if isHistory(key) {
		d.standing.deletions++
		d.touch(key)
	}
}

func (d *disk) touch(key string) { d.touched[key] = d.touched[key] || d.held[key] > 0 }

// Sync implements store.Store.
func (d *disk) Sync() error {
	err := d.Store.Sync()
	if err == nil && d.carriedChanged {
		d.accountCarried()
	}
	if err != nil || len(d.touched) == 0 {
		return err
	}
	keys := slices.Sorted(maps.Keys(d.touched))
	for _, key := range keys {
		if d.touched[key] && !d.rotten[key] {
			d.keep(key)
		}
	}
	clear(d.touched)
	d.account(keys)
	return nil
}

// keep tells the record that a run or a share is durable.
func (d *disk) keep(key string) {
	if !strings.HasPrefix(key, shareKeys) {
		d.truth.Keep(key, d.world.library.byKey[key])
	} else if it := d.world.library.shares[key]; !d.spoiled[key] {
		d.truth.KeepShare(key, it.Block, it.Count)
	} else {
		d.truth.Drop(key) // if the key had a sound share, the phone has overwritten it
	}
}

// endBatch notes the runs that an engine may have spoken of. If one is deleted before the same sync, that is a prune.
func (d *disk) endBatch() {
	for key := range d.touched {
		if _, err := d.Store.Get(key); err == nil {
			d.touched[key] = true
		}
	}
	if len(d.touched) > 0 {
		d.peak = max(d.peak, d.runBytes())
	}
}

func (d *disk) runBytes() (bytes int) {
	for key, size := range d.List() {
		if isHistory(key) {
			bytes += len(key) + size + store.Overhead
		}
	}
	return bytes
}

// account brings the record up to date for some runs. A run that replaces another is there before the other goes.
func (d *disk) account(keys []string) {
	var gone []string
	for _, key := range keys {
		delete(d.rotten, key)
		if value, err := d.Store.Get(key); err != nil {
			gone = append(gone, key)
		} else {
			d.held[key] = len(key) + len(value) + store.Overhead
			d.keep(key)
		}
	}
	if d.cramped != nil && len(gone) > 0 {
		bytes := 0
		for _, size := range d.held {
			bytes += size
		}
		d.truth.Prunes = d.world.noCustody || d.cramped(max(bytes, d.peak))
	}
	d.peak = 0
	for _, key := range gone {
		delete(d.held, key)
		if d.outlivedByRemnant(key) {
			d.truth.Spoil(key)
		} else if d.gaveWayToResent(key) {
			d.truth.Replaced(key)
		}
		d.truth.Drop(key)
	}
}

// crash cuts the power.
func (d *disk) crash() {
	d.Crash(d.world.dice)
	clear(d.touched)
	clear(d.rotten)
	clear(d.spoiled)
	d.standing.lastSync = d.reported.lastSync
	keys := slices.AppendSeq(slices.Collect(maps.Keys(d.held)), maps.Keys(d.List()))
	slices.Sort(keys)
	for key := range d.List() {
		if strings.HasPrefix(key, shareKeys) {
			d.examineShare(key)
		}
	}
	d.account(slices.DeleteFunc(keys, func(key string) bool { return !isHistory(key) }))
	d.accountCarried()
	d.truth.Rebooted()
}

// corrupt damages records at random. With only=roster it empties each record of that instead.
func (d *disk) corrupt(l line) {
	if l.options["only"] == "roster" {
		for _, key := range slices.Sorted(maps.Keys(d.List())) {
			if strings.HasPrefix(key, rosterKeys) {
				d.Store.Put(key, nil)
			}
		}
		d.world.record.Fail(d.Sync())
		return
	}
	for _, key := range d.Corrupt(d.world.dice, l.number("records", 1)) {
		d.world.logf("%s: %q rots", d.truth.Name, key)
		d.rot(key)
	}
}

func (d *disk) rot(key string) {
	if strings.HasPrefix(key, outboxKeys) {
		d.truth.RotOutbox()
	}
	d.rotten[key] = true
	d.truth.Rot(key)
}

func (d *disk) setFull(by int) {
	d.full += by
	d.SetFull(d.full > 0)
}

func (d *disk) slow(l line) {
	d.world.lasting(l, func(by int) { d.slowBy += time.Duration(by) * l.duration("fsync", time.Second) })
}

// holderKeys is that of each kit, the first kit's first.
var holderKeys = func() (keys []run.Key) {
	for _, ofKit := range slices.Backward(dealer.WithEarlier()) {
		keys = append(keys, ofKit.HolderKey())
	}
	return keys
}()

// Package rig is the drill's hold on a real server process: its clock, its disk's faults and its routes.
//
// The drill gives the first Settings on the command line, and each later one as a line of standard input. The
// server acknowledges each with a line of standard output, and exits when the input ends, so that it cannot outlive
// the drill.
package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/store"
)

// Answer starts each line that is meant for the drill. In the first, the address that the server listens on follows.
const Answer = "rig:"

// Settings is all that the drill decides about a server.
type Settings struct {
	// These are read once, at the start.
	SyncDelay  time.Duration
	DiskMBS    float64 // the most that the store and the file cache together write in a second; 0 is no limit
	SyncPeriod time.Duration
	NoCustody  bool
	PageSize   int
	Hasty      bool
	Routes     map[string]string // from each other server's address to the loopback relay that reaches it

	// These may change.
	ClockOffset time.Duration
	ClockStop   int64 // in Unix milliseconds: the calendar goes no further, unless this is zero
	Skipping    bool  // the radio's limits are lifted, so nothing may be learnt from how long a transfer takes
	DiskFull    bool
	Profile     string // the file that a CPU profile is being written to; it is finished once this is empty
	Frozen      bool   // no sync runs, so that the folder can be copied as of one instant
}

// A Rig applies settings to the server in its process.
type Rig struct {
	out      io.Writer
	settings atomic.Pointer[Settings]
	store    atomic.Pointer[disk]
	inSyncs  atomic.Int64 // the time that the store's syncs have taken
	syncing  sync.RWMutex // held for writing while the disk is frozen
}

// Attach puts a rig into a server's configuration. first is Settings as JSON.
func Attach(cfg *serverhost.Config, first string, out io.Writer) (*Rig, error) {
	var s Settings
	if err := json.Unmarshal([]byte(first), &s); err != nil {
		return nil, fmt.Errorf("reading the rig's settings: %w", err)
	}
	if s.Profile != "" {
		file, err := os.Create(s.Profile)
		if err != nil {
			return nil, err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
	}
	r := &Rig{out: out}
	system := clock.System()
	r.settings.Store(&s)
	cfg.Disk.SyncDelay = s.SyncDelay
	if s.DiskMBS > 0 {
		cfg.Disk.Throttle = card(s.DiskMBS, out)
	}
	cfg.Server.SyncPeriod = s.SyncPeriod
	cfg.Server.NoCustody = s.NoCustody
	cfg.Server.PageSize = s.PageSize
	cfg.Opened = func(leader *server.Server) {
		leader.SetHasty(s.Hasty)
		leader.SetUntimed(func() bool { return r.settings.Load().Skipping })
		leader.WatchStanding((&standingLog{out: out}).note)
	}
	cfg.Turn = (&loopMeter{out: out, syncing: &r.inSyncs}).turn
	cfg.Dialer.Connect = r.connect
	cfg.Clock = func() clock.Now {
		current := r.settings.Load()
		now := system()
		offset := current.ClockOffset
		if current.ClockStop != 0 {
			offset = min(offset, time.Duration(current.ClockStop-now.Wall)*time.Millisecond)
		}
		now.Wall += offset.Milliseconds()
		now.Skipped = offset - s.ClockOffset
		return now
	}
	cfg.Listening = func(address string) { fmt.Fprintln(out, Answer+address) }
	cfg.WrapStore = func(st store.Store) store.Store {
		d := &disk{Store: st, rig: r}
		r.store.Store(d)
		d.fill(r.settings.Load().DiskFull) // it may have been set while the server waited for its key
		return d
	}
	return r, nil
}

// Obey applies each Settings that it reads, until the input ends.
func (r *Rig) Obey(in io.Reader) {
	for decoder := json.NewDecoder(in); ; {
		var s Settings
		if decoder.Decode(&s) != nil {
			return
		}
		was := r.settings.Swap(&s)
		if d := r.store.Load(); d != nil {
			d.fill(s.DiskFull)
		}
		if s.Profile == "" {
			pprof.StopCPUProfile()
		}
		if s.Frozen && !was.Frozen {
			r.syncing.Lock()
		} else if was.Frozen && !s.Frozen {
			r.syncing.Unlock()
		}
		fmt.Fprintln(r.out, Answer)
	}
}

func (r *Rig) connect(ctx context.Context, network, address string) (net.Conn, error) {
	relay, ok := r.settings.Load().Routes[address]
	if !ok {
		return nil, fmt.Errorf("no route to %s", address)
	}
	return new(net.Dialer).DialContext(ctx, network, relay)
}

// A disk is a store that can be frozen and filled.
type disk struct {
	store.Store
	rig *Rig
}

func (d *disk) Sync() error {
	d.rig.syncing.RLock()
	defer d.rig.syncing.RUnlock()
	began := time.Now()
	err := d.Store.Sync()
	d.rig.inSyncs.Add(int64(time.Since(began)))
	return err
}

func (d *disk) fill(full bool) { d.Store.(interface{ SetFull(bool) }).SetFull(full) }

package fleet

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/fleet/tally"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/link"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/folder"
)

// A crew is those of a site's phones that are on this machine.
type crew struct {
	*Share
	site   *plan.Site
	number int
	clock  *drilltime.Clock
	pages  *handset.Pages
	diary  *tally.CopyTimer
	phones map[int]*handset.Handset
	record Record
	doors  map[int]*door // by phone, from the lead-in on
}

func newCrew(sh *Share, site *plan.Site, number int) *crew {
	c := &crew{Share: sh, site: site, number: number, pages: handset.NewPages(), record: Record{Site: site.N}, doors: map[int]*door{}}
	c.clock = drilltime.New(drilltime.Epoch(sh.at(sh.Plan.ZeroS()).UnixMilli()), site.T(sh.now()))
	return c
}

func (c *crew) path(name string) string { return filepath.Join(c.Dir, c.site.Name, name) }

func (c *crew) run(ctx context.Context, r *Result) error {
	if text, err := os.ReadFile(c.path("record")); err == nil {
		if err := json.Unmarshal(text, &c.record); err != nil {
			return err
		}
	}
	diary := tally.NewDiary(c.record.Claims, c.site.T(c.site.Last().FromS))
	c.diary = tally.NewCopyTimer(diary, c.site.T(c.site.Lives[0].FromS), c.site.Real)
	ctx, stop := context.WithDeadline(ctx, c.at(c.Plan.EndS()))
	defer stop()
	go c.keepTime(ctx)
	lines := c.ownLines(ctx)
	err := c.playHistory(ctx, lines)
	if err == nil {
		err = c.playLive(ctx, lines)
	}
	record := c.summary()
	record.Outage = c.diary.Outage()
	if c.site.Folded() {
		record.Claims = tally.Fold(record.Claims, c.number)
	}
	r.change(func() { r.Crews = append(r.Crews, record) })
	return err
}

// playLive starts each phone afresh, with no shortcut, and plays the writes and the faults to the end.
func (c *crew) playLive(ctx context.Context, lines *feed) error {
	c.makePhones(false)
	var err error
	for _, h := range c.phones {
		if folder.IsPhone(h.Dir()) {
			err = errors.Join(err, h.Boot(nil), h.StartListening())
		}
	}
	var chores sync.WaitGroup
	var errFaults, errRecord error
	chores.Go(func() { c.follow(ctx, c.site, func(cue plan.Cue) { errFaults = errors.Join(errFaults, c.harm(cue)) }) })
	chores.Go(func() { errRecord = c.keepRecord(ctx) })
	for drilltime.Pause(ctx, liveBeat) == nil {
		for n, due := range lines.until(c.clock.T()) {
			c.phones[n].Enter(due, false)
		}
	}
	chores.Wait()
	stragglers := c.stragglers()
	c.record.Stragglers = worstFirst(stragglers, stragglersOfCrew)
	c.record.Waiting = len(stragglers)
	return errors.Join(err, errFaults, errRecord, c.closePhones())
}

// keepTime holds the phones' calendar to the timetable until ctx ends.
func (c *crew) keepTime(ctx context.Context) {
	for drilltime.Pause(ctx, liveBeat) == nil {
		c.clock.StopAt(c.site.T(c.now()))
		c.clock.Run()
	}
}

func (c *crew) makePhones(inHistory bool) {
	c.phones = map[int]*handset.Handset{}
	for n := c.number; n < c.site.Phones.Count; n += len(c.site.Crews) {
		engine := handset.EngineConfig(c.site.Scenario, n)
		shortcuts := phone.Shortcuts{Unfold: c.pages.Unfold}
		var peers handset.Peers
		if inHistory {
			engine.SyncPeriod = 100 * 365 * 24 * time.Hour // playHistory says when
			shortcuts.Hasty = c.site.Hasty()
			if engine.MaxAge > 0 {
				shortcuts.AgedBefore = c.at(c.liveS()).Add(-engine.MaxAge).Unix()
			}
		} else {
			peers = c.peers(n)
		}
		c.phones[n] = handset.New(handset.Config{
			Dir: c.path(strconv.Itoa(n)), Engine: engine, Shortcuts: shortcuts, Clock: c.clock, Book: c.diary, Durable: true,
			Dial: link.Dialer{Connect: c.connector(n)}.Dial, Peers: peers,
		})
		c.phones[n].SetAwake(true)
	}
}

func (c *crew) closePhones() (err error) {
	for _, h := range c.phones {
		err = errors.Join(err, h.Close())
	}
	return err
}

// connector routes the site's one address to whichever machine has it now. On the radio, a phone first gives its
// number, so that its packets are put on its own station.
func (c *crew) connector(phone int) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		now := c.now()
		host := c.Hosts[c.site.First]
		if now >= c.Plan.ZeroS() {
			host = c.Hosts[c.site.Second]
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, c.address(host, c.site))
		if err == nil && now >= c.liveS() && c.site.OnRadio() {
			_ = binary.Write(conn, binary.BigEndian, uint32(phone)) // the handshake that follows meets the same fault
		}
		return conn, err
	}
}

// harm carries out a step on the phones that it names. The server's machine does what concerns their links to the server.
func (c *crew) harm(cue plan.Cue) (err error) {
	for n, h := range c.phones {
		_, on := h.Status()
		switch {
		case c.cutsOff(cue, n):
			c.doors[n].setCut(cue.Begins)
		case !cue.Phones.Has(n):
		case cue.Do == scenario.PhoneAsleep:
			h.SetAwake(!cue.Begins)
		case cue.Do == scenario.PhoneClock && cue.Begins:
			h.SetClock(cue.OffsetS)
		case cue.Do == scenario.PhoneClock:
			h.SetClock(0)
		case cue.Do == scenario.PhoneLost:
			err = errors.Join(err, h.CutPower(), os.RemoveAll(h.Dir()))
			c.diary.Lose(n)
		case cue.Do == scenario.PhonePowerCut && cue.Begins:
			err = errors.Join(err, h.CutPower())
		case cue.Do == scenario.PhonePowerCut && !on && folder.IsPhone(h.Dir()):
			err = errors.Join(err, h.Boot(nil))
		}
	}
	return err
}

func (c *crew) summary() Record {
	record := c.record
	claims, stampedAt := c.diary.Claims()
	record.BacklogS = max(record.BacklogS, c.site.Real(stampedAt))
	record.Claims = claims
	return record
}

// keepRecord saves the record whenever a phone is told something, so that it outlives a power cut to the machine.
func (c *crew) keepRecord(ctx context.Context) error {
	for ctx.Err() == nil {
		text, _ := json.Marshal(c.summary()) // plain data, so it cannot fail
		if err := durable.WriteFile(c.path("record"), text); err != nil {
			return fmt.Errorf("saving the phones' record: %w", err)
		}
		select {
		case <-ctx.Done():
		case <-c.diary.Changed:
		}
	}
	return nil
}

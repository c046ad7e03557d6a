package fleet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/storage/durable"
)

// A Share is one machine's part of a fleet.
type Share struct {
	Plan     *plan.Plan
	Hosts    []string
	Machine  int       // its place in Hosts
	Start    time.Time // the same on every machine
	Port     int       // site n's servers listen on this plus n
	Listen   string    // the address that they listen on
	Program  string    // the lifeboat binary
	Dir      string    // for the servers' and phones' disks
	Profiles string    // a folder for a CPU profile of each life of a dedicated server, if it is set
	Progress io.Writer
}

// Run plays the share to its end. Run again on the same folder after a power cut, it carries on from the present.
// What goes wrong with one site is in the result, and stops no other.
func (sh *Share) Run(ctx context.Context) (*Result, error) {
	sites, err := sh.Plan.Sites(len(sh.Hosts))
	if err != nil {
		return nil, err
	}
	if sh.Machine < 0 || sh.Machine >= len(sh.Hosts) {
		return nil, fmt.Errorf("the machine's number must be from 0 to %d", len(sh.Hosts)-1)
	}
	sh.Listen = cmp.Or(sh.Listen, sh.Hosts[sh.Machine])
	sh.Dir = filepath.Join(sh.Dir, "fleet-"+strconv.FormatInt(sh.Start.Unix(), 10))
	if err := durable.MkdirAll(sh.Dir); err != nil {
		return nil, err
	}
	r := &Result{Version: resultVersion, Machine: sh.Machine, Machines: len(sh.Hosts), Start: sh.Start.Unix(), Seed: sh.Plan.Seed}
	r.Restarted = sh.now() > sh.Plan.EnrolS
	var parts sync.WaitGroup
	for _, site := range sites {
		switch crew := slices.Index(site.Crews, sh.Machine); {
		case crew >= 0:
			parts.Go(func() { r.add(site, newCrew(sh, site, crew).run(ctx, r)) })
		case site.First == sh.Machine:
			parts.Go(func() { r.add(site, newPost(sh, site).runFirst(ctx)) })
		case site.Second == sh.Machine:
			parts.Go(func() { r.add(site, newPost(sh, site).runSecond(ctx, r)) })
		}
	}
	r.LagS = sh.lag(ctx)
	parts.Wait()
	return r, context.Cause(ctx)
}

// now is the real time, in seconds since the start.
func (sh *Share) now() float64 { return time.Since(sh.Start).Seconds() }

func (sh *Share) at(realS float64) time.Time { return sh.Start.Add(drilltime.Seconds(realS)) }

func (sh *Share) await(ctx context.Context, realS float64) error {
	return drilltime.Pause(ctx, time.Until(sh.at(realS)))
}

// liveS is when the history has settled, and the lead-in begins.
func (sh *Share) liveS() float64 { return sh.Plan.ZeroS() - sh.Plan.LeadInS }

func (sh *Share) address(host string, site *plan.Site) string {
	return net.JoinHostPort(host, strconv.Itoa(sh.Port+site.N))
}

// follow calls do at each of a site's cues, at once for those that are past, until ctx ends.
func (sh *Share) follow(ctx context.Context, site *plan.Site, do func(plan.Cue)) {
	for _, cue := range site.Cues() {
		if sh.await(ctx, cue.RealS) != nil {
			return
		}
		do(cue)
	}
}

func (sh *Share) say(site *plan.Site, format string, args ...any) {
	fmt.Fprintf(sh.Progress, "%6.1fs  %s: %s\n", sh.now(), site.Name, fmt.Sprintf(format, args...))
}

// lag is the most that any sleep overran, from the lead-in to the end. It tells a starved machine from a stuck phone.
func (sh *Share) lag(ctx context.Context) (worstS float64) {
	const beatS = 0.25
	for due := max(sh.liveS(), sh.now()); due < sh.Plan.EndS() && sh.await(ctx, due) == nil; due = sh.now() + beatS {
		worstS = max(worstS, sh.now()-due)
	}
	return round(worstS)
}

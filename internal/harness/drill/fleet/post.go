package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

// A post is where some of a site's servers run, one after another.
type post struct {
	*Share
	site *plan.Site
	air  *air
}

func newPost(sh *Share, site *plan.Site) *post { return &post{Share: sh, site: site} }

func (p *post) path(name string) string { return filepath.Join(p.Dir, p.site.Name, name) }

// open makes the site's kit and its radio, on which the timeline plays until ctx ends.
func (p *post) open(ctx context.Context) (*kit.Kit, error) {
	k, err := p.site.Kit(p.Start)
	if err := errors.Join(err, durable.MkdirAll(p.path(""))); err != nil {
		return nil, err
	}
	p.air = newAir(p.site)
	context.AfterFunc(ctx, p.air.Close)
	go p.follow(ctx, p.site, p.air.harm)
	if err := k.Save(p.path("kit")); !errors.Is(err, os.ErrExist) {
		return k, err
	}
	return k, nil
}

// runFirst serves the history at full speed, starts again on the radio for the lead-in, and is destroyed.
func (p *post) runFirst(ctx context.Context) error {
	if p.now() >= p.Plan.ZeroS() {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	k, err := p.open(ctx)
	if err == nil && !folder.IsServer(p.path(scenario.FirstServer)) {
		err = p.found(k)
	}
	for _, life := range []plan.Life{
		{Name: scenario.FirstServer, FromS: p.now(), ToS: p.liveS()},
		{Name: scenario.FirstServer, FromS: p.liveS(), ToS: p.Plan.ZeroS()},
	} {
		if err == nil {
			err = p.live(ctx, life, nil)
		}
	}
	return errors.Join(err, os.RemoveAll(p.path(scenario.FirstServer)))
}

// found makes the first server, with an invitation for every phone. The phones work theirs out from the seed.
func (p *post) found(k *kit.Kit) error {
	dir := p.path(scenario.FirstServer)
	if err := folder.Init(dir, k); err != nil {
		return err
	}
	f, err := folder.OpenServer(dir, nil, diskstore.Options{})
	if err != nil {
		return err
	}
	var tokens bytes.Buffer
	cfg := server.Config{Identity: f.Identity.Server, New: f.New(), Addresses: []string{history.URL(0)}, Random: &tokens}
	s, err := server.Open(f.Store, f.FileCache, cfg, clock.System()())
	for n := 0; n < p.site.Phones.Count && err == nil; n++ {
		token := p.site.Invitation(k.Site(), n).Token
		tokens.Write(token[:])
		_, err = s.Invite(scenario.PhoneName(n), workload.WardName(p.site.Ward(n)), true)
	}
	return errors.Join(err, f.Close())
}

// runSecond runs each replacement in its turn, and takes the last one's word.
func (p *post) runSecond(ctx context.Context, r *Result) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if _, err := p.open(ctx); err != nil {
		return err
	}
	reference := sync.OnceValues(func() (int64, error) { return p.reference(ctx) })
	if p.site.Group.Dedicated && p.now() < p.Plan.EnrolS { // the machine is idle now, and the whole fleet waits for it at the end
		go reference() //nolint:errcheck // the last word reports it
	}
	for _, life := range p.site.Lives[:len(p.site.Lives)-1] {
		if err := p.live(ctx, life, nil); err != nil {
			return err
		}
	}
	last := p.site.Last()
	last.ToS = p.Plan.EndS()
	return p.live(ctx, last, func(w *watch) error {
		word, err := p.testify(ctx, w)
		if err == nil {
			word.ReferenceBytes, err = reference()
		}
		if err == nil {
			r.change(func() { r.Servers = append(r.Servers, word) })
		}
		return err
	})
}

// live runs a server for what is left of its life. If there is a last word to take, it does that before the kill.
func (p *post) live(ctx context.Context, life plan.Life, lastWord func(*watch) error) error {
	if err := p.await(ctx, life.FromS); err != nil || p.now() >= life.ToS && lastWord == nil {
		return err
	}
	cfg := p.machineConfig(life)
	m, err := machine.Start(ctx, cfg)
	if err != nil {
		return fmt.Errorf("starting server %s: %w", life.Name, err)
	}
	defer m.Kill()
	if cfg.Listen == "" {
		offAir, err := p.air.serve(ctx, p.address(p.Listen, p.site), m.Address)
		if err != nil {
			return err
		}
		defer offAir()
	}
	w := &watch{post: p, Machine: m, life: life, offset: cfg.Rig.ClockOffset}
	if err := w.run(ctx); err != nil || lastWord == nil {
		return err
	}
	return lastWord(w)
}

func (p *post) machineConfig(life plan.Life) machine.Config {
	s := p.site
	inHistory := life.FromS < p.liveS()
	cfg := machine.Config{
		Program: p.Program, Dir: p.path(life.Name), Kit: p.path("kit"), URL: history.URL(0), Log: p.path("log"),
		Cores: min(s.Server.Cores, runtime.NumCPU()),
		Rig: rig.Settings{
			SyncDelay: drilltime.Seconds(s.Server.FsyncMs / 1000), DiskMBS: s.Server.DiskMBS,
			SyncPeriod: drilltime.Seconds(s.Sync.PeriodS), NoCustody: !s.Custody,
			PageSize: s.Server.PageSize, Hasty: inHistory && s.Hasty(), ClockOffset: p.skew(life),
		},
	}
	if p.Profiles != "" && s.Group.Dedicated {
		cfg.Rig.Profile = filepath.Join(p.Profiles, fmt.Sprintf("%s-%s-%.0f.pprof", s.Name, life.Name, life.FromS))
	}
	if inHistory {
		cfg.Cores = runtime.NumCPU()
	}
	if inHistory || !s.OnRadio() {
		cfg.Listen = p.address(p.Listen, s)
	}
	return cfg
}

// skew is how far a server's calendar should now be ahead of the machine's.
func (p *post) skew(life plan.Life) time.Duration {
	now := p.now()
	return drilltime.Seconds(p.site.T(now) - (now - p.Plan.ZeroS()) + life.ClockOffsetS).Round(time.Millisecond)
}

package serverhost

import (
	"context"
	"errors"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/durable"
)

const (
	watchScratchEvery = 50 * time.Millisecond
	// A phone has this long to answer an invitation, and so long after its last word to finish its audit.
	greetPatience = 5 * time.Second
	auditPatience = time.Minute
	// A scratch server that lacks something is given up on when it has had nothing to fetch for this long.
	idlePatience = 3 * time.Second
	// A phone is invited again when the scratch server hangs up, as it does in the middle of a long roster.
	mostInvitations = 5
	// So many are invited at each look, or a whole site's handshakes would be ahead of a live write.
	invitedAtOnce = 2
	// A rehearsal stops before the disk has less than this left, or a tenth of a small one.
	leastFree = 256 << 20
)

var errNoRoom = errors.New("the server's disk has too little room for a rehearsal")

// A scratchRebuild is one blank server, which fetches some pages from the phones of the real one.
type scratchRebuild struct {
	live, scratch *core
	of            event.Spans
	relays        map[server.Conn][]*relay // each connection's, the latest last
}

// rehearsePart rebuilds some positions on a blank disk, compares them with the real server's, and adds to the result.
func (h *Host) rehearsePart(ctx context.Context, live *core, of event.Spans, result *Rehearsal) error {
	disk, err := h.folder.OpenScratch()
	if err != nil {
		return err
	}
	defer disk.Close()
	cfg := h.cfg.Server
	cfg.Identity = h.Identity()
	setDirectoryKeys(&cfg, h.folder.Identity)
	cfg.Dealer = h.dealer
	cfg.Workers = max(1, h.cfg.Workers/2)
	cfg.Rehearsal = server.NewRehearsal(of, live.transferring.Load)
	s, err := server.Open(disk.Store, disk.FileCache, cfg, h.Now())
	if err != nil {
		return err
	}
	alone := hooks{turns: new(turnWatch), hasPeers: func() bool { return false }, drained: func(*server.Server) {}}
	r := &scratchRebuild{live: live, of: of, relays: map[server.Conn][]*relay{}}
	r.scratch = startCore(s, disk.Store, h.cfg.Clock, cfg.Workers, alone, h.cfg.Log)
	defer r.scratch.stop()
	defer r.dismiss()

	got, err := r.fetch(ctx, h.Dir())
	if err != nil {
		return err
	}
	result.Missing += of.Len() - got.Held.Len()
	result.WaitingForPhones = max(result.WaitingForPhones, got.WaitingForPhones)
	r.tallyPhones(result)
	return r.compare(ctx, got.Held, result)
}

// fetch returns once the scratch server has all that it can get, and every phone has finished its audit.
func (r *scratchRebuild) fetch(ctx context.Context, dir string) (got server.Rehearsed, _ error) {
	for worked := time.Now(); wake.After(ctx, watchScratchEvery); {
		if free, total := durable.Space(dir); free < min(leastFree, total/10) {
			return got, errNoRoom
		}
		if err := r.invite(ctx); err != nil {
			return got, err
		}
		if err := r.scratch.peek(ctx, func(s *server.Server) { got = s.Rehearsed() }); err != nil {
			return got, err
		}
		awaited := r.awaitsPhones()
		if got.Working || awaited {
			worked = time.Now()
		}
		if !awaited && got.Held.Len() == r.of.Len() || time.Since(worked) > idlePatience {
			return got, nil
		}
	}
	return got, ctx.Err()
}

// invite brings in each phone that is connected to the real server, whenever it came.
func (r *scratchRebuild) invite(ctx context.Context) error {
	return r.live.peek(ctx, func(s *server.Server) {
		invited := 0
		for conn, phone := range s.Connected() {
			earlier := r.relays[conn]
			inviting := len(earlier) == 0 || len(earlier) < mostInvitations && earlier[len(earlier)-1].closed.Err() != nil
			if out := r.live.links[conn]; out != nil && inviting && invited < invitedAtOnce {
				link := r.live.relays.open(ctx, conn, phone, out)
				r.relays[conn] = append(earlier, link)
				out.Send(wire.Encode(&wire.Rehearse{Link: link.id, Spans: r.of}))
				go r.scratch.serve(link)
				invited++
			}
		}
	})
}

func (r *scratchRebuild) awaitsPhones() bool {
	for _, links := range r.relays {
		link := links[len(links)-1]
		spoke, silent, audit := link.progress()
		if link.closed.Err() == nil && audit == nil && (silent < greetPatience || spoke && silent < auditPatience) {
			return true
		}
	}
	return false
}

// dismiss lets the phones forget the rehearsal.
func (r *scratchRebuild) dismiss() {
	for _, links := range r.relays {
		link := links[len(links)-1]
		link.cancel()
		link.out.Send(wire.Encode(&wire.Rehearse{}))
	}
}

func (r *scratchRebuild) tallyPhones(result *Rehearsal) {
	for _, links := range r.relays {
		for _, link := range links {
			if _, _, audit := link.progress(); audit != nil {
				result.noteAudit(link.phone, *audit)
			}
		}
	}
}

// compare holds each page that has come back against the real server's. Only now is the real history read.
func (r *scratchRebuild) compare(ctx context.Context, held event.Spans, result *Rehearsal) error {
	var real, rebuilt *server.Snapshot
	err := errors.Join(
		r.live.peek(ctx, func(s *server.Server) { real = s.Snapshot() }),
		r.scratch.peek(ctx, func(s *server.Server) { rebuilt = s.Snapshot() }),
	)
	if err != nil {
		return err
	}
	for _, page := range held.Pages() {
		set := held.Within(page)
		want, errReal := real.FingerprintOf(set)
		got, errRebuilt := rebuilt.FingerprintOf(set)
		if err := errors.Join(errReal, errRebuilt); err != nil {
			return err
		}
		if got != want {
			result.Differing = append(result.Differing, page.First())
		}
	}
	return nil
}

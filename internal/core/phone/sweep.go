package phone

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	firstSweepStep   = 4 // shares
	longestSweepStep = 64
	// The sweep rests so many times as long as a step takes, so a slow disk is mostly free for other work.
	sweepRest        = 3
	longestSweepRest = time.Minute
)

// A sweep holds every share to its proof after a start. A report lists shares by their keys, and anything may have
// happened to a disk while the app was off. It goes in steps, so that neither care nor a rebuild waits for it.
type sweep struct {
	left    []share.Item
	pace    readPace
	took    time.Duration // at most, for the last step
	resting time.Duration // until when
	// unjudged is the shares whose signers the roster has lost. They are swept again when it grows.
	unjudged []share.Item
	records  int // in the roster, as of the last step
}

func newSweep(shares *share.Store) sweep {
	return sweep{left: slices.Clone(shares.Items()), pace: readPace{most: firstSweepStep}}
}

// sweepShares takes the next step, if one is due. A share that the disk fails to read is left to the scrub.
func (p *Phone) sweepShares(now clock.Now) {
	s := &p.sweep
	if s.pace.runs > 0 {
		// One long step may be the app's pause in a pocket, so it takes two to show a slow disk.
		took := now.Mono - s.pace.since
		s.resting = now.Mono + min(sweepRest*min(took, s.took), longestSweepRest)
		s.took = took
		s.pace.judge(now)
		return
	}
	if len(s.unjudged) > 0 && p.roster.Vector().Len() != s.records {
		s.left = append(s.left, s.unjudged...)
		s.unjudged = nil
	}
	if len(s.left) == 0 || now.Mono < s.resting {
		return
	}
	step := s.left[:min(len(s.left), s.pace.most, longestSweepStep)]
	s.left = s.left[len(step):]
	s.pace.note(now, len(step))
	s.records = p.roster.Vector().Len()
	for _, listed := range step {
		if it, held := p.shares.Find(listed.Block); held {
			p.sweepShare(it)
		}
	}
	if len(s.left) == 0 && len(p.disproved) > 0 {
		p.Sync(now) // for sound ones in their place
	}
}

func (p *Phone) sweepShare(it share.Item) {
	s, err := p.readShare(it)
	switch {
	case err != nil || p.disproved[it.Block]:
	case !p.isSound(s):
		p.checkShare(it)
	default:
		if _, known := p.roster.ServerOf(s.Proof.By); !known {
			p.sweep.unjudged = append(p.sweep.unjudged, it)
		} else if len(s.Proof.Checksums) == 0 {
			p.addChecksums(s)
		}
	}
}

// addChecksums brings a proved share of 0.6.0 or earlier up to date, if the phone has the room.
func (p *Phone) addChecksums(s share.Share) {
	if growth := int64(s.Count() * share.ChecksumBytes); growth+bytesInShare <= p.free(event.Span{}) {
		p.makeRoom(growth)
		p.shares.Put(s.WithChecksums(roster.IDOf(p.id.Secret.Key())))
	}
}

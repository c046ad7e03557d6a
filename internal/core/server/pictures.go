package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/incare"
	"lifeboat/internal/core/server/outage/reclaim"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/stamping/blobs"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file joins package blobs to the transfers and to the stamping of writes, and gives the pictures' standing.

// mostFilling is how many blobs may wait in memory to be sealed before no more are asked for.
const mostFilling = 4

// wantBlobs notes the bare pictures of a batch that the server has taken, or would hold for review once it had them whole.
func (s *Server) wantBlobs(b *sequencer.Batch) {
	inRebuild := !s.afterRebuild() || !b.From.Client.Heard // a late phone's are the last of what a rebuild brings back
	for i := range b.Events {
		if e := &b.Events[i]; e.Bare() && e.ID.Phone == b.From.Client.Member.Phone && (b.Faults[i] == nil || errors.Is(b.Faults[i], sequencer.ErrNeedsBlob)) {
			s.writes.blobs.NoteSize(e)
			s.writes.blobs.Add(blobs.Want{From: b.From, ID: e.ID, ForReview: b.Faults[i] != nil, InRebuild: inRebuild})
		}
	}
}

// wantCarriedBlobs notes the blobs that holders have of pictures that are stamped.
func (s *Server) wantCarriedBlobs() {
	for _, blob := range s.writes.holders.NewBlobs() {
		s.writes.blobs.Add(blobs.Want{From: blob.From, ID: blob.ID, Carried: true, InRebuild: s.writes.rebuildsPictures})
	}
}

// needOf leaves a picture that an earlier server stamped until the records are back. It does not wait for the keepers'
// pictures: a phone offers only one that it has not been told is safe, so it may have the only copy.
func (s *Server) needOf(want blobs.Want) blobs.Need {
	stamps := s.history.Provable(want.ID)
	switch {
	case want.ForReview || len(stamps) == 0:
		return blobs.Now
	case s.ledger.Holds(stamps[0]):
		return blobs.Never
	case s.rebuild.filler.Offered(stamps[0]) || s.ledger.Absorbing(stamps[0].Page()):
		return blobs.Later
	case stamps[0].Term <= s.inherited && s.rebuild.planner.Busy():
		return blobs.Later
	}
	return blobs.Now
}

// askBlob asks for one picture, and returns the airtime of the request.
func (s *Server) askBlob(m *transfer.Medium) time.Duration {
	if !s.writes.blobs.Any() || s.rebuild.filler.Pictures() >= mostFilling {
		return 0
	}
	able := func(c *session) bool {
		return !c.Stalled && s.mediumOf(c.Client) == m && !s.writes.intake.Holds(c)
	}
	want, ok := s.writes.blobs.Next(able, s.needOf)
	if !ok {
		return 0
	}
	first, airtime := s.startUpload(&upload{session: want.From, blob: &want}, transfer.Blobs)
	if want.Carried {
		s.sendNow(want.From, &wire.AskCarried{Read: first, IDs: stretch.Ranges{stretch.Only(want.ID)}, Whole: true})
	} else {
		s.sendNow(want.From, &wire.AskBlob{Read: first, ID: want.ID})
	}
	return airtime
}

// takeBlob has a picture that has come whole judged like any other write. If it has a stamp, it fills the hole there.
func (s *Server) takeBlob(want blobs.Want, answer wire.Message) error {
	if want.Carried { // it is done once that has been opened
		s.openCarried(reclaim.BlobAsk(reclaim.Blob{From: want.From, ID: want.ID}), answer)
		return nil
	}
	s.writes.blobs.Done(want)
	batch, ok := answer.(*wire.Submit)
	if !ok || batch.Count > 1 {
		return errors.New("a picture that is not one write")
	}
	return s.onSubmit(want.From, batch, false)
}

// picturesComing reports whether a rebuild has still to take in some pictures that are within reach.
func (s *Server) picturesComing() bool {
	return s.fetchingPictures() || s.writes.blobs.InRebuild() || s.writes.rebuildsPictures && s.filingPictures()
}

// picturesOnTheirWay is how many are missing, if the standing says that some are coming.
func (s *Server) picturesOnTheirWay() int {
	if !s.picturesComing() {
		return 0
	}
	return s.history.MissingPictures().Len()
}

func (s *Server) filingPictures() bool {
	return s.rebuild.fetcher.FilingPictures() || s.rebuild.filler.Pictures() > 0 || s.writes.intake.Unpacking() ||
		s.writes.holders.BlobsUnlisted()
}

// watchPictures notes when the last of a rebuild's pictures is in. One that is taken after that does not make the site rebuilding.
func (s *Server) watchPictures() {
	s.writes.rebuildsPictures = s.wasWorking || s.picturesComing()
}

// The charts in use are searched for their pictures this often while a rebuild fetches those, and this often while room is short.
const (
	searchInRebuild = time.Minute
	searchWhenTight = 10 * time.Minute
)

// findPictures keeps up with which pictures matter most, for as long as that changes anything.
func (s *Server) findPictures() {
	finder := s.upkeep.inCare
	start(s, finder.ReadOpened(s.now.Mono))
	if s.cfg.Care == nil || s.rebuild.fetcher.Busy() {
		return
	}
	s.upkeep.roomTight = s.upkeep.shares.Tight() || s.upkeep.roomTight
	if s.fetchingPictures() && finder.Due(s.now.Mono, searchInRebuild) || s.upkeep.roomTight && finder.Due(s.now.Mono, searchWhenTight) {
		if listed, _, ok := s.reads.lister.InUse(s.now.Mono, nil); ok {
			s.upkeep.roomTight = false
			listed.Lately = nil
			start(s, finder.Search(slices.Concat(listed.Charts(), listed.Dormant)))
		}
	}
}

// HurryPictures has those on a chart fetched ahead of the others, because somebody has opened it.
func (s *Server) HurryPictures(chart event.Entity) {
	if !s.rebuild.planner.Idle() && len(s.ledger.Pictures().Lacked) > 0 {
		s.upkeep.inCare.Open(s.now.Mono, chart)
	}
}

func (s *Server) onPicturesFound(found incare.Found) {
	if s.upkeep.inCare.Finish(s.now.Mono, found) && !s.rebuild.planner.Idle() {
		s.rebuild.fetcher.Resurvey()
	}
}

// pictureStatus adds how many are unsafe to the pictures' standing.
func (s *Server) pictureStatus(pictures report.Pictures) report.Pictures {
	held := s.ledger.Pictures().Held.Minus(s.roster.Archived())
	unsafe := s.writes.replicator.Unsafe().Union(s.upkeep.large.Short())
	pictures.Unsafe = held.Intersect(unsafe).Len()
	return pictures
}

// makeWayForRecords stops fetching pictures when there are records to fetch again, as when a late phone has reported.
// On a slow link those would wait for the whole answer. What has come of it is kept.
func (s *Server) makeWayForRecords() {
	s.endUploads(func(u *upload) bool { return u.isHistory() && s.rebuild.planner.MakesWay(u.pieces[0]) })
}

func (s *Server) fetchingPictures() bool { return s.rebuild.planner.Stage() == planner.Pictures }

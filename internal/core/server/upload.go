package server

import (
	"errors"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/outage/reclaim"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/stamping/blobs"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// A phone decodes its slice and codes part of it again. If a busy one were given up on, that work would be wasted.
const cuttingTakes = 2 * time.Second

// An upload is what a client has been asked for: history, a batch of its outbox, a picture, carried writes, excluded runs, or the directory.
type upload struct {
	transfer.Upload
	session *session

	pieces    []planner.Piece   // if it is history or scraps; only symbols come several pages at a time
	proofs    bool              // it is symbols, and their proofs were asked for too
	scraps    bool              // it is symbols that no rebuild has asked for
	excluded  *review.Ask       // if it is runs that a revocation excludes
	carried   *reclaim.Ask      // if it is other phones' writes
	blob      *blobs.Want       // if it is a picture
	piled     *share.Parked     // if it is a share that a mirror has kept
	directory directoryAsk      // if it is parts of the directory, or checkpoints
	parts     directory.Holding // which those are
}

func uploadOf(u *transfer.Upload) *upload { return u.Purpose.(*upload) }

func (u *upload) isHistory() bool { return len(u.pieces) > 0 && !u.scraps }

func (u *upload) isOutbox() bool {
	return !u.isHistory() && !u.scraps && u.excluded == nil && u.directory == 0 && u.carried == nil && u.blob == nil && u.piled == nil
}

// startUpload returns the read that must go in the upload's Ask, and its airtime.
func (s *Server) startUpload(u *upload, kind transfer.Kind) (wire.Read, time.Duration) {
	u.Peer = u.session.Peer
	u.Kind = kind
	u.Purpose = u
	u.Subject = u.session.Client
	u.Private = u.isOutbox() || u.carried != nil
	u.Kept = u.isOutbox()
	u.Awaited = u.directory == forGuide
	if u.carried != nil {
		u.Subject = [2]any{u.session.Client, u.carried.IDs[0]}
	}
	if u.blob != nil {
		u.Subject, u.Private, u.Expected = [2]any{u.session.Client, u.blob.ID}, true, u.blob.Size
	}
	if u.isHistory() {
		u.Subject = u.pieces[0].Page()
		u.Replaceable = true
		u.Divisible = !u.pieces[0].Coded()
		u.Expected = s.rebuild.fetcher.SymbolBytes(u.pieces)
	}
	if u.isHistory() && u.pieces[0].Level == run.Sliced {
		u.Work = cuttingTakes
	}
	return s.air.transfers.Upload(s.now.Mono, &u.Upload)
}

func (s *Server) onChunk(now clock.Now, c *session, m *wire.Chunk) error {
	progress, err := s.air.transfers.Chunk(now.Mono, c.Peer, m)
	if progress.Complete {
		err = s.complete(uploadOf(progress.Upload), progress.Answer)
	}
	if progress.Timed && !c.Closed {
		s.rate(c.Client)
	}
	if progress.Upload != nil && !progress.Complete && uploadOf(progress.Upload).isOutbox() {
		u := progress.Upload
		u.Kind, u.Awaited = s.writes.outboxes.Weigh(uploadOf(u).session, s.air.transfers.Airtime(u))
	}
	return err
}

// complete acts on an answer, which is nil if it is spoiled.
func (s *Server) complete(u *upload, answer wire.Message) error {
	c := u.session
	s.decryptAnswer(answer)
	switch {
	case u.scraps:
		s.takeScraps(u, answer)
	case u.isHistory():
		s.takeHistory(u, answer)
	case u.excluded != nil:
		start(s, s.rebuild.salvager.Gather(c.Client, u.excluded, answer))
	case u.carried != nil:
		s.openCarried(u.carried, answer)
	case u.blob != nil:
		return s.takeBlob(*u.blob, answer)
	case u.piled != nil:
		s.takePiled(c, answer)
	case u.directory != 0:
		s.takeDirectory(u, answer)
	default:
		batch, ok := answer.(*wire.Submit)
		if !ok {
			return errors.New("an outbox that is not a batch of writes")
		}
		s.writes.outboxes.Arrived(c, s.air.transfers.Airtime(&u.Upload))
		if c.Client.Mirror != nil {
			return s.takeHeld(c, batch)
		}
		return s.onSubmit(c, batch, true)
	}
	return nil
}

// uploading reports whether any upload passes a test.
func (s *Server) uploading(test func(*upload) bool) bool {
	for u := range s.air.transfers.Uploads() {
		if test(uploadOf(u)) {
			return true
		}
	}
	return false
}

// endUploads abandons the uploads that pass a test.
func (s *Server) endUploads(test func(*upload) bool) {
	s.air.transfers.Abandon(s.now.Mono, func(u *transfer.Upload) bool { return test(uploadOf(u)) })
}

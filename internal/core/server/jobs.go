package server

import (
	"fmt"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/incare"
	"lifeboat/internal/core/server/outage/reclaim"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/core/server/reading/lists"
	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/core/server/rebuild/recovery"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/core/server/stamping/sequencer"
)

// start has the host run a part's job off the server's thread. A job touches nothing of the server's: it returns a
// value, which comes back to onResult as a message comes to dispatch. A nil job is nothing to do.
func start[Result any](s *Server, job func() Result) {
	if job == nil {
		return
	}
	s.later(func() func() {
		result := job()
		return func() { s.onResult(result) }
	})
}

// onResult takes what a job has returned, unless the server has reloaded since it was started.
func (s *Server) onResult(result any) {
	switch r := result.(type) {
	case delivery.Built:
		s.air.lanes.Finish(r)
	case checkpoints.Comparison:
		s.checkpoints.Checked(r, s.now.Mono)
	case checkpoints.Signing:
		s.KeepCheckpoint(r)
	case rollcall.LastShift:
		s.roll.NoteLastShift(r)
	case *sequencer.Batch:
		s.writes.intake.Unpacked(r)
		s.takeBatches(r.From)
	case reclaim.Delivery:
		s.writes.holders.Delivered(r)
	case reclaim.Proof:
		s.send(r.To, r.Answer)
	case guidance.Pressed:
		s.directory.publisher.Finish(r, s.now.Mono)
	case guidance.Unpacked:
		s.onGuideUnpacked(r)
	case guidance.Collected:
		s.onSnapshotCollected(r)
	case guidance.Compared:
		s.onSnapshotCompared(r)
	case guidance.Counted:
		s.directory.counter.Finish(r, s.now.Mono)
	case compaction.Weight:
		s.onWeighed(r)
	case compaction.Result:
		s.onCompacted(r)
	case repair.Scrubbed:
		s.afterRepair(s.upkeep.repairer.FinishScrub(r))
	case repair.Reread:
		s.onReread(r)
	case recovery.Decoded:
		s.onDecoded(r)
	case recovery.Filled:
		s.onFilled(r)
	case review.Gathered:
		start(s, s.rebuild.salvager.Open(r))
	case review.Opened:
		s.onExcludedOpened(r)
	case auditing.Gathered:
		s.onLogGathered(r)
	case lists.Taken:
		s.reads.lister.Finish(s.now.Mono, r)
	case incare.Found:
		s.onPicturesFound(r)
	case sharebook.Measured:
		s.onMeasured(r)
	case sharebook.Sampled:
		s.upkeep.shares.FinishSample(r)
	default:
		panic(fmt.Sprintf("a job returned a %T, which nothing takes", r))
	}
}

// later runs work off the server's thread.
func (s *Server) later(work Job) {
	epoch := s.epoch
	s.jobsOut++
	s.out.Jobs = append(s.out.Jobs, func() func() {
		finish := work()
		return func() {
			s.jobsOut--
			if s.epoch == epoch {
				finish()
			}
		}
	})
}

package review

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/held"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Held events are in no run, so no sync takes them to a mirror. It is offered their ids, and asks for those that it lacks.

// offerEvery bounds the work, since each offer lists the store.
const offerEvery = time.Second

// offered is what a mirror has been told of in one term of a connection.
type offered struct {
	count int // the queue's, at the last offer
	due   time.Duration
	ids   map[event.ID]bool
	void  map[event.Position]event.ID
}

// Reset forgets what a mirror was offered, since that may not have been sent.
func (q *Queue) Reset(mirror *clients.Session) { q.offered.Reset(mirror) }

// OffersTo is the messages that tell a mirror what has been held since its last offer.
func (q *Queue) OffersTo(mirror *clients.Session, now time.Duration) (offers []wire.Message) {
	last := q.offered.Of(mirror)
	if last.count == q.Count() || now < last.due {
		return nil
	}
	next := offered{count: q.Count(), due: now + offerEvery, ids: map[event.ID]bool{}}
	var err error
	if next.void, err = q.Voids(); err != nil { // the events matter more, and go all the same
		next.count, next.void = last.count, last.void
	}
	fresh := maps.Clone(next.void)
	maps.DeleteFunc(fresh, func(at event.Position, id event.ID) bool { return last.void[at] == id })
	offers = wire.VoidsOf(fresh)
	ids := q.IDs()
	for _, id := range ids {
		next.ids[id] = true
	}
	for some := range slices.Chunk(slices.DeleteFunc(ids, func(id event.ID) bool { return last.ids[id] }), wire.MaxBatch) {
		offers = append(offers, &wire.HeldIDs{IDs: some})
	}
	*last = next
	return offers
}

// Batches gives a job for each message that it takes to send some held events. A job is safe on any goroutine, and leaves
// out what it cannot read.
func (q *Queue) Batches(ids []event.ID) (jobs []func() (wire.Message, error)) {
	for len(ids) > 0 {
		n := 0
		for size := 0; n < min(len(ids), wire.MaxBatch) && size < wire.MaxBatchBytes; n++ {
			size += q.sizes[held.Key(ids[n])]
		}
		some := ids[:n]
		ids = ids[n:]
		jobs = append(jobs, func() (wire.Message, error) {
			var events []event.Event
			for _, id := range some {
				if e, err := q.Read(id); err == nil {
					events = append(events, e)
				}
			}
			return &wire.HeldEvents{Batch: *wire.NewSubmit(events, codec.Quick)}, nil
		})
	}
	return jobs
}

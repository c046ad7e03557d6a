package control

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
)

// The question lists the pages that the client knows from the last answer. A large site that has only its essentials
// holds three million stretches, and to send them all each time would slow the rebuild that is being watched.
const coverageCommand command[[]pageVersion, coverageAnswer] = "/coverage"

// Coverage is exactly which positions a server has. It is a lighter question than Status, for asking often.
type Coverage struct {
	State           server.State
	Term            event.Term // zero while it is not stamping
	Events, Missing int
	Held            event.Spans     // verified, durable and readable
	Essential       event.Spans     // held, or named and not of an essential kind
	Checkpoint      *CheckpointWord // nil if it has none from before it started
}

// A CheckpointWord is what a server says of the newest checkpoint from before it started.
type CheckpointWord struct {
	Covers  event.Spans
	Events  int
	Verdict checkpoint.Verdict
	// Provisional says that old pages are still to be decoded, after which it is compared again.
	Provisional bool
}

// A pageVersion is the start of a page's fingerprint, plus how many blobs it lacks. It changes whenever the page gains anything.
type pageVersion uint64

// A coverageAnswer has the sets of every page in place of their union. Sets are in their binary form.
type coverageAnswer struct {
	State           server.State
	Term            event.Term
	Events, Missing int
	Pages           []pageAnswer // in order
	Copied          []byte       // in place of those, what a spare has
	Checkpoint      *CheckpointWord
}

// A pageAnswer has no sets if the client knows them.
type pageAnswer struct {
	Version         pageVersion
	Held, Essential []byte `json:",omitempty"`
}

type coveredPage struct{ held, essential event.Spans }

type coveredPages map[pageVersion]coveredPage

// Coverage asks what the server has. A spare answers with what it has copied.
func (c *Client) Coverage(ctx context.Context) (Coverage, error) {
	var known coveredPages
	if last := c.pages.Load(); last != nil {
		known = *last
	}
	answer, err := coverageCommand.call(ctx, c, slices.Collect(maps.Keys(known)))
	if err != nil {
		return Coverage{}, err
	}
	all := Coverage{State: answer.State, Term: answer.Term, Events: answer.Events, Missing: answer.Missing, Checkpoint: answer.Checkpoint}
	if answer.Copied != nil {
		err = all.Held.UnmarshalBinary(answer.Copied)
		all.Essential = all.Held
		return all, err
	}
	pages := coveredPages{}
	for _, told := range answer.Pages {
		page, isKnown := known[told.Version]
		if !isKnown {
			if err := errors.Join(page.held.UnmarshalBinary(told.Held), page.essential.UnmarshalBinary(told.Essential)); err != nil {
				return Coverage{}, err
			}
		}
		pages[told.Version] = page
		all.Held = followedBy(all.Held, page.held)
		all.Essential = followedBy(all.Essential, page.essential)
	}
	c.pages.Store(&pages)
	return all, nil
}

// followedBy adds later positions to a set. Like append, it may reuse the set.
func followedBy(set, later event.Spans) event.Spans {
	if len(later) == 0 {
		return set
	}
	return append(set.Extend(later[0]), later[1:]...)
}

func (h handlers) coverage(ctx context.Context, known []pageVersion) (answer coverageAnswer, err error) {
	snapshot, err := query(ctx, h.backend, func(s *server.Server) *server.Snapshot {
		answer.Term = s.Term()
		if c, verdict := s.EarlierCheckpoint(); verdict != "" {
			answer.Checkpoint = &CheckpointWord{Covers: c.Covers, Events: c.Events, Verdict: verdict, Provisional: s.LastCheckDue()}
		}
		return s.Snapshot()
	})
	if errors.Is(err, serverhost.ErrSpare) {
		if copied := h.backend.Role().Copy; copied != nil {
			answer.Copied = copied.Bodies.Append(nil)
		}
		answer.State = Spare
		return answer, nil
	} else if err != nil {
		return answer, err
	}
	answer.State = snapshot.Standing().State
	answer.Missing = snapshot.Standing().Missing
	answer.Events = snapshot.Events()
	slices.Sort(known)
	for _, page := range snapshot.Pages() {
		told := pageAnswer{Version: pageVersion(binary.BigEndian.Uint64(page.Fingerprint[:]) + uint64(page.Bare.Len()))}
		if _, isKnown := slices.BinarySearch(known, told.Version); !isKnown {
			told.Held = page.Held.Append(nil)
			told.Essential = page.Essential.Append(nil)
		}
		answer.Pages = append(answer.Pages, told)
	}
	return answer, nil
}

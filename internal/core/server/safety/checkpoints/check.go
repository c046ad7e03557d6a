package checkpoints

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
)

// After the history could not be read, it is left alone for this long.
const readRest = time.Second

// lacks leaves out the bare pictures, since a fingerprint needs no blob.
func (k *Keeper) lacks(set event.Spans) int {
	return set.Len() - k.history.Ledger.CountHeld(set) - k.history.Bare(set).Len()
}

// unprovable is how many of the entries that a checkpoint covers keep it from being compared.
func (k *Keeper) unprovable(e *earlier) int {
	set := e.Covers
	if e.ByDigest != nil {
		set = set.Minus(k.history.Ledger.Digested())
	}
	return k.lacks(set)
}

// Compare holds a history against a checkpoint, on any goroutine. Its verdict is Matches, Incomplete or Differs.
// It is told which of the missing pictures of earlier releases have their digests in pages.
func Compare(view *ledger.View, c checkpoint.Checkpoint, digested event.Spans) (checkpoint.Verdict, error) {
	fingerprintOf, want := view.FingerprintOf, c.Fingerprint
	if lacked := view.Unrecorded(c.Covers); len(lacked) > 0 {
		if c.ByDigest == nil || len(lacked.Minus(digested)) > 0 {
			return checkpoint.Incomplete, nil
		}
		fingerprintOf, want = view.FingerprintByDigest, *c.ByDigest
	}
	fingerprint, err := fingerprintOf(c.Covers)
	if err != nil {
		return checkpoint.Checking, err
	}
	if fingerprint != want {
		return checkpoint.Differs, nil
	}
	return checkpoint.Matches, nil
}

// A Comparison is the result of a check.
type Comparison struct {
	of      *earlier
	verdict checkpoint.Verdict
	listed  bool // it took the listed fingerprints of pages that were not yet decoded
}

// Checks is a job for each earlier checkpoint whose entries have all come. While pages are still to be decoded, each is compared
// once by their listed fingerprints. It is compared again when none is.
func (k *Keeper) Checks(now time.Duration) (jobs []func() Comparison) {
	listed := k.history.Ledger.Deferring()
	for _, e := range k.all() {
		if e.checking || now < e.retryAt || listed && e.triedListed || !e.provisional && k.verdictOn(e) != checkpoint.Checking {
			continue
		}
		e.checking = true
		view := k.history.Ledger.View().AsListed()
		c, digested := e.Checkpoint, k.history.Ledger.Digested()
		jobs = append(jobs, func() Comparison {
			verdict, _ := Compare(view, c, digested) // the ledger notes what it could not read, and makes it again
			return Comparison{of: e, verdict: verdict, listed: listed}
		})
	}
	return jobs
}

// Checked takes the result of one of those jobs.
func (k *Keeper) Checked(result Comparison, now time.Duration) {
	e := result.of
	e.checking = false
	e.verdict, e.provisional = "", false
	switch {
	case result.listed: // a difference may be the list's fault, so it proves nothing
		e.triedListed = true
		if result.verdict == checkpoint.Matches {
			e.verdict, e.provisional = checkpoint.Matches, true
		}
	case result.verdict == checkpoint.Matches || result.verdict == checkpoint.Differs:
		e.verdict = result.verdict
		k.dropThiefs()
	default:
		e.retryAt = now + readRest
	}
}

// Provisional reports whether any checkpoint matches only by the fingerprints that the directory lists.
func (k *Keeper) Provisional() bool {
	return slices.ContainsFunc(k.all(), func(e *earlier) bool { return e.provisional })
}

func (k *Keeper) verdictOn(e *earlier) checkpoint.Verdict {
	if e.verdict != "" {
		return e.verdict
	}
	return e.uncompared.Get(k.history, func() checkpoint.Verdict {
		switch {
		case k.unprovable(e) == 0:
			return checkpoint.Checking
		case k.lacks(k.awaited(e)) == 0:
			return checkpoint.Excepted
		}
		return checkpoint.Incomplete
	})
}

// awaited is the positions of a checkpoint that nobody has given up, but for pictures.
func (k *Keeper) awaited(e *earlier) event.Spans {
	awaited := e.Covers.Minus(k.history.Roster.WrittenOff()).Minus(k.history.Void).Minus(k.history.Ledger.Pictures().Lacked)
	if k.revoked(e) {
		return awaited.Intersect(k.history.Extent) // the rest may have been made up
	}
	return awaited
}

// Busy reports whether a verdict is about to be reached. A rebuild is not over until then.
func (k *Keeper) Busy() bool {
	return k.seeking || slices.ContainsFunc(k.all(), func(e *earlier) bool {
		return e.retryAt == 0 && k.verdictOn(e) == checkpoint.Checking
	})
}

// Exceptions says in words which earlier checkpoints the history does not bear out, other than for plain gaps.
// If doubted is set, the site must not be called whole.
func (k *Keeper) Exceptions() (lines []string, doubted bool) {
	for _, e := range k.earlier {
		var why string
		switch verdict := k.verdictOn(e); {
		case verdict == checkpoint.Differs:
			why = "which this history does not match; a server's key may have been stolen"
			doubted = true
		case verdict == checkpoint.Checking && e.retryAt != 0:
			why = "for which the history could not be read"
			doubted = true
		case verdict == checkpoint.Excepted:
			why = "which covers entries that are written off or void, or missing pictures of an earlier release, and so cannot be checked"
		default:
			continue
		}
		lines = append(lines, fmt.Sprintf("checkpoint %s of %s, %s", e.Code(), labelTime(e.Time).Format(time.RFC3339), why))
	}
	return lines, doubted
}

// Earlier is the newest checkpoint from before this server started that can be believed. The verdict is empty if there is none.
func (k *Keeper) Earlier() (checkpoint.Checkpoint, checkpoint.Verdict) {
	if len(k.earlier) == 0 {
		return checkpoint.Checkpoint{}, ""
	}
	e := k.earlier[len(k.earlier)-1]
	return e.Checkpoint, k.verdictOn(e)
}

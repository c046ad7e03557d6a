package checkpoints

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
)

// After the history could not be read, it is left alone for this long.
const readRest = time.Second

func (k *Keeper) lacks(set event.Spans) int { return set.Len() - k.history.Ledger.CountHeld(set) }

// Compare holds a history against a checkpoint, on any goroutine. Its verdict is Matches, Incomplete or Differs.
func Compare(view *ledger.View, c checkpoint.Checkpoint) (checkpoint.Verdict, error) {
	if len(view.Lacks(c.Covers)) > 0 {
		return checkpoint.Incomplete, nil
	}
	fingerprint, err := view.FingerprintOf(c.Covers)
	if err != nil {
		return checkpoint.Checking, err
	}
	if fingerprint != c.Fingerprint {
		return checkpoint.Differs, nil
	}
	return checkpoint.Matches, nil
}

// A Comparison is the result of a check.
type Comparison struct {
	of      *earlier
	verdict checkpoint.Verdict
}

// Checks is a job for each earlier checkpoint whose entries have all come.
func (k *Keeper) Checks(now time.Duration) (jobs []func() Comparison) {
	for _, e := range k.all() {
		if e.checking || now < e.retryAt || k.verdictOn(e) != checkpoint.Checking {
			continue
		}
		e.checking = true
		view := k.history.Ledger.View()
		c := e.Checkpoint
		jobs = append(jobs, func() Comparison {
			verdict, _ := Compare(view, c) // the ledger notes what it could not read, and makes it again
			return Comparison{of: e, verdict: verdict}
		})
	}
	return jobs
}

// Checked takes the result of one of those jobs.
func (k *Keeper) Checked(result Comparison, now time.Duration) {
	e := result.of
	e.checking = false
	if result.verdict == checkpoint.Matches || result.verdict == checkpoint.Differs {
		e.verdict = result.verdict
		k.dropThiefs()
	} else {
		e.retryAt = now + readRest
	}
}

func (k *Keeper) verdictOn(e *earlier) checkpoint.Verdict {
	switch {
	case e.verdict != "":
		return e.verdict
	case k.lacks(e.Covers) == 0:
		return checkpoint.Checking
	case k.lacks(k.awaited(e)) == 0:
		return checkpoint.Excepted
	}
	return checkpoint.Incomplete
}

// awaited is the positions of a checkpoint that nobody has given up.
func (k *Keeper) awaited(e *earlier) event.Spans {
	awaited := e.Covers.Minus(k.history.Roster.WrittenOff()).Minus(k.history.Void)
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
			why = "which covers entries that are written off or void, and so cannot be checked"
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

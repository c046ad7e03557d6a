package checkpoints

import (
	"slices"
	"time"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
)

// A Standing is how the history stands against the checkpoint that tells most of what this server started with.
type Standing struct {
	Events   int                `json:"events"`
	Time     time.Time          `json:"time"`
	Matches  bool               `json:"matches"`
	Verdict  checkpoint.Verdict `json:"verdict"`
	Code     string             `json:"code"`
	Lacking  int                `json:"lacking"`  // entries that it covers, and that are not here
	Later    int                `json:"later"`    // entries that are here, and that it does not cover
	LeftOut  int                `json:"left_out"` // entries from before it that it does not cover, and that are written off
	Revoked  bool               `json:"revoked"`  // its signer has been revoked since this server took it
	Vouched  int                `json:"vouched"`  // how many phones have said that they hold this very checkpoint
	Vouchers []string           `json:"vouchers"` // their names
}

// Standing is nil if there is no such checkpoint.
func (k *Keeper) Standing() *Standing {
	e := k.telling()
	if e == nil {
		return nil
	}
	st := &Standing{Events: e.Events, Time: labelTime(e.Time), Verdict: k.verdictOn(e), Code: e.Code(), Vouchers: []string{}}
	st.Matches = st.Verdict == checkpoint.Matches
	st.Lacking = k.lacks(e.Covers)
	st.Later = k.history.Ledger.CountHeld(k.history.Ledger.Known().Minus(e.Covers))
	st.LeftOut = k.leftOut(e)
	st.Revoked = k.revoked(e)
	for _, line := range k.vouchers[e.Name] {
		member, _ := k.history.Roster.Member(line)
		st.Vouchers = append(st.Vouchers, member.Label)
	}
	slices.Sort(st.Vouchers)
	st.Vouched = len(st.Vouchers)
	return st
}

// telling is the newest checkpoint from before this server started. But one of its own key covers only what it had got
// back, so matching that proves nothing of the rebuild. It tells only where the rebuild was proved, or there was none.
func (k *Keeper) telling() *earlier {
	all := k.all()
	if len(all) == 0 {
		return nil
	}
	newest := all[len(all)-1]
	verdict := k.verdictOn(newest)
	if newest.Server.Key != k.identity.Cert.Key || verdict != checkpoint.Matches && verdict != checkpoint.Checking {
		return newest
	}
	if len(all) == 1 {
		if k.inherited() {
			return nil
		}
		return newest
	}
	before := all[len(all)-2]
	if k.verdictOn(before) != checkpoint.Matches || k.leftOut(newest) > 0 {
		return before
	}
	return newest
}

// inherited reports whether another server stamped any of the history.
func (k *Keeper) inherited() bool {
	return slices.ContainsFunc(k.history.Extent, func(span event.Span) bool {
		key, opened := k.history.Roster.ServerOf(span.Term)
		return opened && key != k.identity.Cert.Key
	})
}

func (k *Keeper) leftOut(e *earlier) int {
	earlierTerms := slices.DeleteFunc(slices.Clone(k.history.Extent), func(span event.Span) bool { return span.Term >= e.Name.Term })
	before := earlierTerms.Union(e.Covers.FromStart())
	return k.lacks(k.history.Roster.WrittenOff().Intersect(before).Minus(e.Covers).Minus(k.history.Void))
}

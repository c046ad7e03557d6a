package checkpoints

import (
	"cmp"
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

// lacking is the counts of a Standing that take a look at every gap.
type lacking struct{ covered, leftOut int }

// Standing is nil if there is no such checkpoint.
func (k *Keeper) Standing() *Standing {
	e := k.telling()
	if e == nil {
		return nil
	}
	st := &Standing{Events: e.Events, Time: labelTime(e.Time), Verdict: k.verdictOn(e), Code: e.Code(), Vouchers: []string{}}
	st.Matches = st.Verdict == checkpoint.Matches
	lacks := e.lacking.Get(k.history, func() lacking { return lacking{k.lacks(e.Covers), k.leftOut(e)} })
	st.Lacking, st.LeftOut = lacks.covered, lacks.leftOut
	st.Later = k.history.Ledger.CountHeld(k.history.Ledger.Known().Minus(e.Covers))
	st.Revoked = k.revoked(e)
	for _, line := range k.vouchers[e.Name] {
		member, _ := k.history.Roster.Member(line)
		st.Vouchers = append(st.Vouchers, member.Label)
	}
	slices.Sort(st.Vouchers)
	st.Vouched = len(st.Vouchers)
	return st
}

// telling is the checkpoint that a rebuild is judged by: the newest that another server signed. One of this server's own
// key covers only what it had got back, so matching that proves nothing of the rebuild. Its own is given only if the
// history does not bear it out, or if no other server has stamped anything.
func (k *Keeper) telling() *earlier {
	var own *earlier
	for _, e := range slices.Backward(k.all()) {
		verdict := k.verdictOn(e)
		if e.Server.Key != k.identity.Cert.Key || verdict != checkpoint.Matches && verdict != checkpoint.Checking {
			return e
		}
		own = cmp.Or(own, e)
	}
	if k.inherited() {
		return nil
	}
	return own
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

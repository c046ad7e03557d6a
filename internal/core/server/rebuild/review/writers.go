package review

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Writers holds the writes of revoked tokens to their revocations. A server takes writes before it can know whether
// another has revoked their token. Each names its token, so whichever server comes to know of both flags them.
type Writers struct {
	history     *history.History
	signIns     map[event.Hash]roster.SignIn // the browsers that are about to write
	records     int                          // how many acts and sign-ins the roster had at the last look
	revocations []tokenRevocation
}

type tokenRevocation struct {
	roster.Act
	tag    event.TokenTag
	judged int // the revision of its token's writes that has been held to it
}

// NewWriters has judged nothing yet.
func NewWriters(h *history.History) *Writers {
	return &Writers{history: h, signIns: map[event.Hash]roster.SignIn{}}
}

// NoteSignIn says that a token is a browser's.
func (w *Writers) NoteSignIn(in roster.SignIn) { w.signIns[in.Hash] = in }

// Unrecorded is what the roster needs before a token writes, or nil.
func (w *Writers) Unrecorded(token event.Hash) *roster.SignIn {
	r := w.history.Roster
	in, signedIn := w.signIns[token]
	if !signedIn || slices.ContainsFunc(r.SignIns(), func(had roster.SignIn) bool { return had.Hash == token }) {
		return nil
	}
	for _, act := range r.Acts() {
		if act.SignsOut(in.Name) {
			in.Knew = in.Knew.Union(event.Spans{act.Record.Span()})
		}
	}
	return &in
}

// revocationsOn gives each act that ends a token, once for each token that it ends.
func revocationsOn(r *roster.Roster) (all []tokenRevocation) {
	for _, act := range r.Acts() {
		if token := act.Change.Token; token != nil && token.Revoked {
			all = append(all, tokenRevocation{Act: act, tag: event.TagOf(token.Hash)})
		}
		for _, in := range r.SignIns() {
			if in.EndedBy(act) {
				all = append(all, tokenRevocation{Act: act, tag: event.TagOf(in.Hash)})
			}
		}
	}
	return all
}

// Judge hands flag the writes that a token's revocation did not know of. Every revocation of a token counts, since a
// second may be by the very server that took them.
func (w *Writers) Judge(flag func(event.Spans)) {
	r := w.history.Roster
	if records := r.CountActs() + len(r.SignIns()); records != w.records {
		w.records = records
		w.revocations = revocationsOn(r)
	}
	for i := range w.revocations {
		v := &w.revocations[i]
		wrote, revision := w.history.Ledger.WrittenBy(v.tag)
		if revision == v.judged {
			continue
		}
		v.judged = revision
		if doubted := v.Untrusted(wrote).Minus(r.Doubted()); len(doubted) > 0 {
			flag(doubted)
		}
	}
}

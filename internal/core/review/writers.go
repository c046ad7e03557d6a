package review

import (
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Writers holds the writes of revoked tokens to their revocations. A server takes writes before it can know whether
// another has revoked their token. Each names its token, so whichever server comes to know of both flags them.
type Writers struct {
	history     *history.History
	acts        int // how many the roster had at the last look
	revocations []tokenRevocation
}

type tokenRevocation struct {
	roster.Act
	judged int // the revision of its token's writes that has been held to it
}

// NewWriters has judged nothing yet.
func NewWriters(h *history.History) *Writers { return &Writers{history: h} }

// Judge hands flag the writes that a token's revocation did not know of. Every revocation of a token counts, since a
// second may be by the very server that took them.
func (w *Writers) Judge(flag func(event.Spans)) {
	r := w.history.Roster
	if w.acts != r.CountActs() {
		w.acts = r.CountActs()
		w.revocations = nil
		for _, act := range r.Acts() {
			if token := act.Change.Token; token != nil && token.Revoked {
				w.revocations = append(w.revocations, tokenRevocation{Act: act})
			}
		}
	}
	for i := range w.revocations {
		v := &w.revocations[i]
		wrote, revision := w.history.Ledger.WrittenBy(event.TagOf(v.Change.Token.Hash))
		if revision == v.judged {
			continue
		}
		v.judged = revision
		if doubted := v.Untrusted(wrote).Minus(r.Doubted()); len(doubted) > 0 {
			flag(doubted)
		}
	}
}

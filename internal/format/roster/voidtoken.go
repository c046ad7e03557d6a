package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// TokenVoid reports whether a token was recorded only by revoked servers, beyond what their revocations list. A thief may have made it.
func (r *Roster) TokenVoid(hash event.Hash) bool {
	if _, valid := r.tokens[hash]; valid {
		return false
	}
	names := func(record []byte) bool {
		token := decode(record).Token
		return token != nil && token.Hash == hash
	}
	return slices.ContainsFunc(r.terms, func(term event.Term) bool {
		l := r.logs[term]
		return r.ServerRevoked(l.server) && slices.ContainsFunc(l.records, names)
	})
}

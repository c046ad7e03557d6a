package roster

import (
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// OfAnotherSite reports whether a store has the opening of some term, and of none that a server of this site opened.
func OfAnotherSite(st store.Store, site trust.Key) (other bool) {
	for key := range st.List() {
		var p Piece
		if !IsKey(key) || pack.Load(st, key, &p) != nil || len(p.Records) == 0 {
			continue
		}
		if opening := decode(p.Records[0]).Open; opening != nil {
			if opening.Cert.From(site) {
				return false
			}
			other = true
		}
	}
	return other
}

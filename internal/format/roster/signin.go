package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
)

// A SignIn says whose some writes are, though their token is a browser's and stays with its server. It gives no right.
type SignIn struct {
	_    struct{} `cbor:",toarray"`
	Hash event.Hash
	Name string
	Knew Vector // the records of the sign-outs that its server knew of
	// Made is when, in Unix milliseconds, if its server had no roster then. Otherwise it is zero.
	Made int64
}

// EndedBy reports whether an act is a sign-out of its name that it is not known to have come after.
func (in SignIn) EndedBy(act Act) bool {
	return act.SignsOut(in.Name) && !in.Knew.Has(act.Record) && act.Change.SignedOut >= in.Made
}

// SignIns is those that have written. It is the roster's own list, to be read and not kept.
func (r *Roster) SignIns() []SignIn { return slices.Clip(r.signIns) }

// SignsOut reports whether the act ends every sign-in of a name.
func (a Act) SignsOut(name string) bool {
	return a.Change.SignedOut != 0 && a.Change.Token != nil && names.Same(a.Change.Token.Name, name)
}

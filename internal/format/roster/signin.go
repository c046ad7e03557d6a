package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A SignIn says whose some writes are, though their token is a browser's and stays with its server. It gives no right.
// Any sign-out of its name that its server did not know of has ended it.
type SignIn struct {
	_    struct{} `cbor:",toarray"`
	Hash event.Hash
	Name string
	Knew Vector // those sign-outs' records
}

// SignIns is those that have written. It is the roster's own list, to be read and not kept.
func (r *Roster) SignIns() []SignIn { return slices.Clip(r.signIns) }

// SignsOut reports whether the act ends every sign-in of a name.
func (a Act) SignsOut(name string) bool {
	return a.Change.SignedOut != 0 && a.Change.Token != nil && a.Change.Token.Name == name
}

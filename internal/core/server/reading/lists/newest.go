package lists

import (
	"cmp"

	"lifeboat/internal/format/census"
)

// Newest is the last list of the open term, if it has one. It may be some seconds old.
func (l *Lister) Newest() (_ *census.List, ok bool) {
	if !l.hasList() {
		return nil, false
	}
	return l.newest(), true
}

// Edition is a list that a phone has named. It is empty if the server no longer has that one.
func (l *Lister) Edition(edition census.Edition) *census.List {
	return cmp.Or(l.find(edition), &census.List{})
}

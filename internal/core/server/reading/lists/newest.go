package lists

import "lifeboat/internal/format/census"

// Newest is the last list of the open term, if it has one. It may be some seconds old.
func (l *Lister) Newest() (_ *census.List, ok bool) {
	if !l.hasList() {
		return nil, false
	}
	return l.newest(), true
}

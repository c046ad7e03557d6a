package phone

import (
	"strings"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/storage/store"
)

// LostIdentity reports whether a store for which Open gave ErrNotEnrolled was once a phone's, and so is worth a rescue.
// A report of damage is not the only sign, since a store that has been opened again may have cleared the damage away.
func LostIdentity(st store.Store) bool {
	for key := range st.List() {
		if strings.HasPrefix(key, outboxPrefix) || runstore.IsKey(key) || share.IsKey(key) {
			return true
		}
	}
	return len(st.Damage()) > 0
}

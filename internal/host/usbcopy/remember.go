package usbcopy

import (
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/storage/store"
)

// mostRemembered bounds the memory, since a stolen phone can have 256 MiB held for review.
const mostRemembered = 32 << 20

// Remember is diskstore.Options.Remember for a server's records, on its disk or on a stick.
// It leaves out the bulk, which is made or fetched again when it is lost.
func Remember(key string, bytes int) bool {
	if _, remains := store.RemainsOf(key); remains || runstore.IsKey(key) || access.IsKey(key) || share.IsPileKey(key) {
		return false
	}
	return roster.IsKey(key) || checkpoint.IsKey(key) || bytes < mostRemembered
}

package verify

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/storage/store"
)

// decodedPages checks a server's cache of decoded pages. They are never synced, so a power cut can leave one empty:
// that is an unfinished write, and no fault of the disk.
func decodedPages(fileCache store.FileCache) (damage []string) {
	files := fileCache.List()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if !ledger.IsDecodedPage(name) { // a file manager may leave files of its own
			continue
		}
		data, err := fileCache.Read(name, 0, files[name])
		if err == nil && len(data) > 0 {
			err = ledger.CheckDecodedPage(data)
		}
		if err != nil && !errors.Is(err, store.ErrMissing) {
			damage = append(damage, fmt.Sprintf("shelf/%s, a cache that the server makes again: %v", name, err))
		}
	}
	return damage
}

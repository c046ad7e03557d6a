package verify

import (
	"errors"
	"fmt"
	"io/fs"

	"lifeboat/internal/core/ledger"
)

// decodedPages checks a server's cache of decoded pages. They are never synced, so a power cut can leave one empty:
// that is an unfinished write, and no fault of the disk.
func decodedPages(fileCache fs.FS) (damage []string) {
	files, _ := fs.ReadDir(fileCache, ".") // a cache may be absent
	for _, file := range files {
		if file.IsDir() || !ledger.IsDecodedPage(file.Name()) { // a file manager may leave files of its own
			continue
		}
		data, err := fs.ReadFile(fileCache, file.Name())
		if err == nil && len(data) > 0 {
			err = ledger.CheckDecodedPage(data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			damage = append(damage, fmt.Sprintf("shelf/%s, a cache that the server makes again: %v", file.Name(), err))
		}
	}
	return damage
}

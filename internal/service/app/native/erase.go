package native

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/folder"
)

// Erase erases a phone that has retired under another program than the app, with all that the app had kept of its site.
// Its store is the data folder's own, and must be closed.
func Erase(dir string, log *slog.Logger) error {
	if _, err := os.Stat(filepath.Join(dir, "app")); errors.Is(err, fs.ErrNotExist) { // the app has never run here
		return folder.ErasePhone(dir)
	}
	return eraseSite(dir, loadSettings(dir, log), firstStore)
}

// eraseSite deletes a closed site's folder, and what the settings have of its store.
func eraseSite(dir string, remembered *settings, store string) error {
	return errors.Join(folder.ErasePhone(dir), remembered.forgetSite(store))
}

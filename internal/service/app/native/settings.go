package native

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"

	"lifeboat/internal/storage/durable"
)

// firstStore names the store of the first site that a phone joins.
const firstStore = "lifeboat"

// storeName matches the names that the screens give to stores. Each is safe as a folder's name.
var storeName = regexp.MustCompile(`^lifeboat(-site-[0-9]{1,6})?$`)

// settings is the file of what web/app/settings.js remembers. A browser's own storage would not do, since the screens
// have a new address at each start.
type settings struct {
	paths   []string // of its copies, the newest first
	values  map[string]any
	unsaved bool
}

// loadSettings never fails, since the engine must hand over its records whatever has become of the screens' settings.
func loadSettings(dir string, log *slog.Logger) *settings {
	s := &settings{values: map[string]any{"store": firstStore}}
	s.paths = []string{filepath.Join(dir, "app", "settings.json"), filepath.Join(dir, "app", "settings-copy.json")}
	var damage, unread error
	for _, path := range s.paths {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			unread = err
			continue
		}
		values, err := s.with(data)
		if err == nil {
			s.values, s.unsaved = values, true // which mends the other copy
			return s
		}
		damage = fmt.Errorf("%s: %w", path, err)
	}
	if err := cmp.Or(unread, damage); err != nil {
		log.Error("the settings cannot be read; records are still sent, but only a carer's own PIN opens the screens", "error", err)
		s.values = standInSettings(dir)
	}
	if unread != nil {
		s.paths = nil // the file may be sound, and must not be replaced
	}
	return s
}

// standInSettings list the stores that exist, work in the one that was joined last, and have a PIN that nothing matches.
func standInSettings(dir string) map[string]any {
	unnamed := map[string]any{"name": "", "key": "", "practice": false}
	sites, last := map[string]any{firstStore: unnamed}, firstStore
	folders, _ := os.ReadDir(filepath.Join(dir, "sites")) // most phones have none
	for _, folder := range folders {
		if name := folder.Name(); storeName.MatchString(name) {
			sites[name] = unnamed
			if len(name) >= len(last) { // they come sorted by name, and 10 is after 9
				last = name
			}
		}
	}
	return map[string]any{"store": last, "sites": sites, "pin": map[string]any{"salt": "", "hash": ""}}
}

// store names the site that the phone is working in.
func (s *settings) store() string { return s.values["store"].(string) }

// with returns the settings as they would be after some changes, which are a JSON object. Null removes a setting.
func (s *settings) with(changes []byte) (map[string]any, error) {
	var changed map[string]any
	if err := json.Unmarshal(changes, &changed); err != nil {
		return nil, err
	}
	values := maps.Clone(s.values)
	maps.Copy(values, changed)
	maps.DeleteFunc(values, func(_ string, value any) bool { return value == nil })
	if name, _ := values["store"].(string); !storeName.MatchString(name) {
		return nil, fmt.Errorf("%q is not the name of a store", name)
	}
	return values, nil
}

func (s *settings) change(changes []byte) error {
	values, err := s.with(changes)
	if err != nil {
		return err
	}
	s.values, s.unsaved = values, true
	return nil
}

// forgetSite drops all that is remembered of the site with a store, as web/app/sites.js does if a screen is open.
func (s *settings) forgetSite(store string) error {
	if sites, listed := s.values["sites"].(map[string]any); listed {
		delete(sites, store)
	}
	if store == s.store() {
		for _, name := range []string{"carer", "carers", "alwaysOn"} {
			delete(s.values, name)
		}
	}
	s.unsaved = true
	return s.save()
}

// save writes any changes. If it fails they stay in force, since staff must be able to unlock a phone whose disk is full.
func (s *settings) save() error {
	if !s.unsaved {
		return nil
	}
	data, err := json.Marshal(s.values)
	for _, path := range s.paths {
		if err == nil {
			err = durable.WriteFile(path, data)
		}
	}
	s.unsaved = err != nil
	return err
}

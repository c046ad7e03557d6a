package native

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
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
	path    string
	values  map[string]any
	unsaved bool
}

func loadSettings(path string) (*settings, error) {
	s := &settings{path: path, values: map[string]any{"store": firstStore}}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		s.values, err = s.with(data)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w. It has the PIN and the list of sites, and no records", path, err)
	}
	return s, nil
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

// forgetSite drops all that is remembered of the current site, as web/app/sites.js does if a screen is open.
func (s *settings) forgetSite() error {
	if sites, listed := s.values["sites"].(map[string]any); listed {
		delete(sites, s.store())
	}
	for _, name := range []string{"carer", "carers", "alwaysOn"} {
		delete(s.values, name)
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
	if err == nil {
		err = durable.WriteFile(s.path, data)
	}
	s.unsaved = err != nil
	return err
}

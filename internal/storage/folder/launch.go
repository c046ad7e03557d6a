package folder

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
)

const launchFile = "launch"

// A Launch is how a server was told to run: the values of its flags, by name.
type Launch map[string][]string

// SaveLaunch notes how a folder is being served. It writes only if that has changed.
func SaveLaunch(dir string, launch Launch) error {
	text, err := json.Marshal(launch)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, launchFile)
	if last, _ := os.ReadFile(path); bytes.Equal(last, text) {
		return nil
	}
	return durable.WriteFile(path, text)
}

// LoadLaunch gives how a folder was last served, which is empty if that was never noted.
func LoadLaunch(dir string) (Launch, error) {
	launch := Launch{}
	text, err := os.ReadFile(filepath.Join(dir, launchFile))
	if errors.Is(err, fs.ErrNotExist) {
		return launch, nil
	} else if err == nil {
		err = json.Unmarshal(text, &launch)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot tell how %s was last served; serve it once as it should be: %w", dir, err)
	}
	return launch, nil
}

package verify

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/storage/folder"
)

// ReadCheckpoint reads a checkpoint's file, and refuses one that is not authentic.
func ReadCheckpoint(path string) (checkpoint.Checkpoint, error) {
	file, err := os.Open(path)
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, checkpoint.MaxText))
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	c, err := checkpoint.Parse(text)
	if err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// NewestCheckpoint is the newest on a server's or a phone's disk, leaving out any of a revoked server.
func NewestCheckpoint(dir string, keys folder.KeySource) (checkpoint.Checkpoint, error) {
	st, err := folder.ReadStore(dir, keys)
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	defer st.Close()
	site, err := siteOf(dir, st)
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	known := roster.Load(st, site)
	held := checkpoint.Open(st)
	for _, issue := range slices.Backward(held.Read(held.Names())) {
		if issue.Genuine(site, known) {
			return issue.Checkpoint, nil
		}
	}
	return checkpoint.Checkpoint{}, errors.New(dir + " has no checkpoint yet; it gets one when it syncs, once some record is safe on three phones")
}

package drill

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/s2"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

// The generator cannot start in the middle, and it takes minutes to play a long history again. So a kept site also
// keeps the lines that follow its history.

// linesName names the file of those lines by what they depend on, beyond the site's past.
func linesName(s *scenario.Scenario) string {
	text, _ := json.Marshal([]any{s.RunS, s.Phones, s.Timeline}) // plain data, so it cannot fail
	return fmt.Sprintf("lines-%.8x", sha256.Sum256(text))
}

// saveLines writes the lines that are due from some time on to a file.
func saveLines(ctx context.Context, path string, source workload.Source, from float64) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packer := s2.NewWriter(file)
	defer func() { err = errors.Join(err, packer.Close(), file.Close()) }()
	encoder := gob.NewEncoder(packer)
	for line, err := range source {
		if err == nil && line.T >= from {
			err = encoder.Encode(line)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// savedLines reads a file that saveLines wrote.
func savedLines(path string) workload.Source {
	return func(yield func(workload.Event, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(workload.Event{}, err)
			return
		}
		defer file.Close()
		for decoder := gob.NewDecoder(s2.NewReader(file)); ; {
			var line workload.Event
			if err := decoder.Decode(&line); errors.Is(err, io.EOF) || !yield(line, err) || err != nil {
				return
			}
		}
	}
}

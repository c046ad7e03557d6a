package verify

import (
	"fmt"
	"os"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/service/archive"
)

// ArchiveAgainst holds an archive's file against a checkpoint. It needs no site.
func ArchiveAgainst(path string, c checkpoint.Checkpoint) (Match, error) {
	file, err := os.Open(path)
	if err != nil {
		return Match{}, err
	}
	defer file.Close()
	report, err := archive.Verify(file, c)
	if err != nil {
		return Match{}, fmt.Errorf("%s: %w", path, err)
	}
	return Match{
		Matches: report.Matches(), Code: c.Code(), Events: c.Events, Later: report.Later,
		Faults: append([]string{}, report.Faults...), MissingPictures: report.MissingPictures,
	}, nil
}

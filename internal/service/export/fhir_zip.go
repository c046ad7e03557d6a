package export

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/service/spool"

	"github.com/klauspost/compress/flate"
	"github.com/tidwall/gjson"
)

// streamedType is most of any large export. A zip takes one file at a time, so the other types wait in spools.
const streamedType = "Observation"

// writeFHIRZip writes a zip with one NDJSON file for each type of resource, as FHIR's bulk import wants.
func writeFHIRZip(w io.Writer, src Source, standing Standing, scratch string) (err error) {
	files := &typeFiles{zip: newZip(w), scratch: scratch, byType: map[string]io.Writer{}, spools: map[string]*spool.Spool{}}
	defer func() {
		for _, s := range files.spools {
			err = errors.Join(err, s.Discard())
		}
	}()
	if err := writeFHIR(files, src, standing); err != nil {
		return err
	}
	for _, resourceType := range slices.Sorted(maps.Keys(files.spools)) {
		file, err := files.create(resourceType)
		if err != nil {
			return err
		}
		if err := files.spools[resourceType].CopyTo(file); err != nil {
			return err
		}
	}
	return files.zip.Close()
}

// typeFiles sorts resources into files by their type. Each write must be of whole lines.
type typeFiles struct {
	zip     *zip.Writer
	scratch string
	byType  map[string]io.Writer
	spools  map[string]*spool.Spool
}

func (t *typeFiles) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		file, err := t.fileOf(gjson.GetBytes(line, "resourceType").Str)
		if err != nil {
			return 0, err
		}
		if _, err := file.Write(line); err != nil {
			return 0, err
		}
	}
	return len(lines), nil
}

func (t *typeFiles) fileOf(resourceType string) (io.Writer, error) {
	if file, begun := t.byType[resourceType]; begun {
		return file, nil
	}
	if resourceType == streamedType {
		file, err := t.create(resourceType)
		t.byType[resourceType] = file
		return file, err
	}
	s, err := spool.New(t.scratch)
	if err != nil {
		return nil, err
	}
	t.spools[resourceType] = s
	t.byType[resourceType] = s
	return s, nil
}

func (t *typeFiles) create(resourceType string) (io.Writer, error) {
	return createInZip(t.zip, resourceType+".ndjson")
}

func newZip(w io.Writer) *zip.Writer {
	files := zip.NewWriter(w)
	files.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.BestSpeed) })
	return files
}

func createInZip(files *zip.Writer, name string) (io.Writer, error) {
	return files.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()})
}

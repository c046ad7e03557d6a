package export

import (
	"archive/zip"
	"io"

	"lifeboat/internal/model/event"
)

// A file holds what a row of the CSV cannot: a picture, or a body that is too long for a cell.
type file struct {
	name     string
	contents []byte
}

// fileOf gives an entry's file, which is zero if it needs none.
func fileOf(e *event.Entry) file {
	if image := imageOf(e); image.File != nil {
		return file{"pictures/" + e.ID.String() + image.Extension, image.File}
	}
	if !fitsCell(e.Body) {
		return file{"bodies/" + e.ID.String() + ".json", e.Body}
	}
	return file{}
}

// writeCSVZip writes a zip with the CSV, and then each file that a row names.
func writeCSVZip(w io.Writer, src Source, standing Standing) error {
	files := newZip(w)
	table, err := createInZip(files, "records.csv")
	if err != nil {
		return err
	}
	if err := writeCSV(table, src, standing); err != nil {
		return err
	}
	err = eachStretch(src, func(entries []*event.Entry) error {
		for _, e := range entries {
			if err := addFile(files, fileOf(e)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return files.Close()
}

func addFile(files *zip.Writer, f file) error {
	if f.name == "" {
		return nil
	}
	w, err := createInZip(files, f.name)
	if err == nil {
		_, err = w.Write(f.contents)
	}
	return err
}

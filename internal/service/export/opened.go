package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// OpeningNotes returns a format that also gives the text of restricted notes.
func (f Format) OpeningNotes(keys []roster.NoteKey) (Format, error) {
	if f.Extension != "jsonl" {
		return f, errors.New("restricted notes can be opened only in an export of the format jsonl")
	}
	f.write = func(w io.Writer, src Source, standing Standing) error {
		return writeOpenedLines(w, src, standing, keys)
	}
	return f, nil
}

// AddOpened adds to the line that has just been written, if that is a restricted note which the keys open. It adds the
// body as it was written, and the note's own key, with which a site that imports the line can open it.
func AddOpened(b []byte, e *event.Event, keys []roster.NoteKey) []byte {
	if len(keys) == 0 {
		return b
	}
	note, err := restricted.Open(e, keys)
	if err != nil {
		return b
	}
	return fmt.Appendf(bytes.TrimSuffix(b, []byte("}\n")), `,"opened":%s,"note_key":"%x"}`+"\n", note.Body, note.Key.Key[:])
}

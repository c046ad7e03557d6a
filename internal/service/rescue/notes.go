package rescue

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/tidwall/gjson"

	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/archive"
	"lifeboat/internal/service/export"
)

var errNotAnExport = errors.New("that file is not a whole export in the format jsonl or archive")

// UnlockNotes copies an export or an archive, and adds the text and the key of each restricted note that a kit opens.
// It returns how many those were, and how many notes there were in all.
func UnlockNotes(w io.Writer, from io.Reader, kit *unlock.Dealer) (opened, notes int, err error) {
	var keys []roster.NoteKey
	out := bufio.NewWriter(w)
	in := bufio.NewScanner(from)
	in.Buffer(nil, archive.MaxLine)
	for in.Scan() {
		line := append(bytes.Clone(bytes.TrimSpace(in.Bytes())), '\n')
		text := bytes.TrimPrefix(line, []byte("\ufeff"))
		if len(text) > 1 && (text[0] != '{' || !gjson.ValidBytes(text)) {
			return opened, notes, errNotAnExport
		}
		if keys == nil && len(text) > 1 {
			keys = archive.KeyringIn(text).Keys(kit)
		}
		if kind := gjson.GetBytes(line, "kind").Str; restricted.Is(kind) && !gjson.GetBytes(line, "opened").Exists() {
			e := event.Event{Kind: kind, Body: []byte(gjson.GetBytes(line, "body").String())}
			before := len(line)
			if line = export.AddOpened(line, &e, keys); len(line) > before {
				opened++
			}
			notes++
		}
		_, _ = out.Write(line) // Flush reports any failure
	}
	if errors.Is(in.Err(), bufio.ErrTooLong) {
		return opened, notes, errNotAnExport
	}
	return opened, notes, errors.Join(in.Err(), out.Flush())
}

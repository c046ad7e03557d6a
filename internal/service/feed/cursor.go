package feed

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// checkBytes is the length of the hash that starts a cursor. A cursor that was changed by accident, or that another
// site gave, could claim events that its reader never had.
const checkBytes = 8

// ErrCursor refuses a cursor that is not just as this site gave it.
var ErrCursor = errors.New("the cursor is damaged, or is another site's; send the last one unchanged, or none to start again")

// Cursor writes the positions that a reader has been given.
func Cursor(site trust.Key, given event.Spans) string {
	spans := given.Append(nil)
	return base64.RawURLEncoding.EncodeToString(append(check(site, spans), spans...))
}

// ParseCursor reads what Cursor wrote. The empty cursor has been given nothing.
func ParseCursor(site trust.Key, cursor string) (event.Spans, error) {
	if cursor == "" {
		return nil, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(raw) < checkBytes {
		return nil, ErrCursor
	}
	var given event.Spans
	spans := raw[checkBytes:]
	if !bytes.Equal(raw[:checkBytes], check(site, spans)) || given.UnmarshalBinary(spans) != nil {
		return nil, ErrCursor
	}
	return given, nil
}

func check(site trust.Key, spans []byte) []byte {
	hash := event.Digest(slices.Concat(site[:], spans))
	return hash[:checkBytes]
}

package restricted

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Kind is that of a restricted note.
const Kind = "restricted_note"

const (
	saltBytes     = 16
	longestReason = 250 // characters
	// longestBody leaves room in an export's line for both the ciphertext and the text.
	longestBody = 512 << 10
)

// Why a note cannot be written or opened.
var (
	ErrRefused      = errors.New("the restricted note was not recorded")
	ErrNoKey        = errors.New("this site lacks that note's key; import it again from an export that was made with --reason")
	ErrNotANote     = errors.New("that record is not a restricted note")
	ErrReasonNeeded = fmt.Errorf("give a reason for opening a restricted note, in at most %d characters", longestReason)
)

// shown are the fields that stay readable, so that a chart can place the note and say whom to ask.
var shown = []string{"for", "by", "recorder", "at", "stay"}

// Is reports whether a kind, in any spelling, is that of a restricted note.
func Is(kind string) bool {
	return len(kind) >= len("restrictednote") && event.PlainName(kind) == "restrictednote"
}

// Encrypt replaces the body of a restricted note. The same note and context always give the same bytes. Different contexts
// keep equal notes from looking alike.
func Encrypt(w event.Write, keys []roster.NoteKey, namesakes []roster.Namesake, context string) (event.Write, error) {
	if len(w.Body) > longestBody {
		return w, fmt.Errorf("%w: it may have at most %d KiB", ErrRefused, longestBody>>10)
	}
	var names struct{ For []string }
	if json.Unmarshal(w.Body, &names) != nil {
		return w, fmt.Errorf(`%w: "for" must be a list of carers' names`, ErrRefused)
	}
	plain := slices.Clone(w.Body)
	for _, namesake := range Named(w.Body, namesakes) {
		plain = fmt.Appendf(plain, "\n%x", namesake.Tag)
	}
	for _, site := range slices.Backward(keys) {
		if site.Salt != nil {
			continue
		}
		sum := site.Key.Derive('S', slices.Concat([]byte(context), plain))
		salt := sum[:saltBytes]
		body := map[string]any{"encrypted": site.Key.Derive('E', salt).Encrypt(slices.Clone(salt), plain)}
		for _, field := range shown {
			if value := event.BodyField(w.Body, field); value.Exists() {
				body[field] = json.RawMessage(value.Raw)
			}
		}
		var err error
		w.Body, err = json.Marshal(body)
		return w, cmp.Or(err, w.Check())
	}
	return w, fmt.Errorf("%w: it needs carers on the roster, and this device knows of none", ErrRefused)
}

// A Note is a restricted note that has been opened.
type Note struct {
	Body json.RawMessage // as it was written
	Key  roster.NoteKey  // which opens this note alone

	namesakes []string // the tags, in hex, of those of its names that its writer knew of
	imported  bool     // it was written at another site
}

func split(e *event.Event) (salt, box []byte, err error) {
	if !Is(e.Kind) {
		return nil, nil, ErrNotANote
	}
	data, err := base64.StdEncoding.DecodeString(gjson.GetBytes(e.Body, "encrypted").Str)
	if err != nil || len(data) < saltBytes {
		return nil, nil, ErrNotANote
	}
	return data[:saltBytes:saltBytes], data[saltBytes:], nil
}

// Open decrypts a note. The caller must log that.
func Open(e *event.Event, keys []roster.NoteKey) (Note, error) {
	salt, box, err := split(e)
	if err != nil {
		return Note{}, err
	}
	for _, candidate := range keys {
		key := candidate.Key
		if candidate.Salt == nil {
			key = key.Derive('E', salt)
		} else if !bytes.Equal(candidate.Salt, salt) {
			continue
		}
		plain, ok := key.Decrypt(box)
		if body, tags, _ := bytes.Cut(plain, []byte("\n")); ok && isOneLineObject(body) {
			return Note{
				Body: body, Key: roster.NoteKey{Salt: slices.Clone(salt), Key: key},
				namesakes: strings.Fields(string(tags)), imported: candidate.Salt != nil,
			}, nil
		}
	}
	return Note{}, ErrNoKey
}

// isOneLineObject keeps a crafted note from breaking out of the line or the answer that it is put in.
func isOneLineObject(body []byte) bool {
	return json.Valid(body) && body[0] == '{' && !bytes.ContainsAny(body, "\r\n")
}

// OpenWith is Open with the note's own key, as an export gives it.
func OpenWith(e *event.Event, key trust.SharedKey) (Note, error) {
	salt, _, err := split(e)
	if err != nil {
		return Note{}, err
	}
	return Open(e, []roster.NoteKey{{Salt: salt, Key: key}})
}

// Names reports whether the note is for a carer, or is by them.
func (n Note) Names(carer string) bool {
	named := append(event.BodyField(n.Body, "for").Array(), event.BodyField(n.Body, "by"), event.BodyField(n.Body, "recorder"))
	return slices.ContainsFunc(named, func(name gjson.Result) bool {
		return name.Str != "" && roster.CarerKey(name.Str) == roster.CarerKey(carer)
	})
}

// Named is those of a roster's namesakes whose names are in a note's body.
func Named(body []byte, namesakes []roster.Namesake) []roster.Namesake {
	return slices.DeleteFunc(slices.Clone(namesakes), func(n roster.Namesake) bool { return !Note{Body: body}.Names(n.Key) })
}

// Means reports whether the note names the very person who is now listed under a name. It does not mean one who took the
// name over after it was written, nor anybody at another site than its own.
func (n Note) Means(carer string, namesakes []roster.Namesake) bool {
	cameLater := func(namesake roster.Namesake) bool {
		return namesake.Key == roster.CarerKey(carer) && !slices.Contains(n.namesakes, fmt.Sprintf("%x", namesake.Tag))
	}
	return n.Names(carer) && !n.imported && !slices.ContainsFunc(namesakes, cameLater)
}

// CheckReason refuses a reason that has no word in it, or is too long for the log.
func CheckReason(reason string) error {
	if !strings.ContainsFunc(reason, unicode.IsLetter) || utf8.RuneCountInString(reason) > longestReason {
		return ErrReasonNeeded
	}
	return nil
}

// Override is what the access log says of a note that was opened for a reason.
func Override(id event.ID, reason string) string {
	return id.String() + ": " + strings.TrimSpace(reason)
}

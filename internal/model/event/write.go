package event

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// Limits on one write.
const (
	MaxBody      = 2 << 20              // bytes of JSON, but see MaxPicture
	MaxLine      = MaxPicture + 128<<10 // room for the longest names, with every byte of them escaped
	MaxName      = 256                  // bytes in a type, key, kind or form token
	MaxEntities  = 32
	MaxSeenSpans = 16 // in each of Seen's two sets
)

// A Write is what a user asks to have recorded.
type Write struct {
	Entities []Entity
	Kind     string
	Body     []byte
	// Form, if set, names one filling-in of a form. A phone records a form once, however often it is submitted.
	Form  string
	Basis Basis
	// Replaces and Shown become the event's edges. Each keeps only its first MaxEdges ids.
	Replaces []ID // the records that this one takes the place of
	Shown    []ID // other records that the author was shown, and that bear on this one
}

// Fields returns the fields of the write's event.
func (w Write) Fields() Fields {
	return Fields("").WithEdges(w.Replaces, slices.Concat(w.Shown, w.Basis.Unstamped), w.Basis.Latest...)
}

// A Basis is what an author had read before a write, which its phone puts in the event's Seen. It may be empty.
type Basis struct {
	// Charts is the entities that were read as one with the write's. The Seen is true of those too.
	Charts []Entity
	// Entries is what the Seen should name, however old. Only so much fits, so the most important come first.
	Entries []Position
	// Shown, if set, is the positions at which the author could read every entry of those charts. The Seen then
	// keeps within it, whatever else the phone holds.
	Shown *Spans
	// Superseded is the records among those read whose place the write takes, stamped or not. They belong in its Replaces.
	Superseded []ID
	// Unstamped is the records that bear on the write and have no position yet, the most important first. They become edges.
	Unstamped []ID
	// Latest is those of them that no other on their chart follows. They become edges however many others there are.
	Latest []ID
	// Referred is the records that the body names, from an author who has no chart to tell whether they are stamped.
	Referred []ID
}

// ErrTooLarge refuses a write for the size of its body.
var ErrTooLarge = errors.New("the body is too large")

// ErrTooDeep comes with the write that it refuses, for a reader of what an earlier release stored.
var ErrTooDeep = fmt.Errorf("the body is nested too deeply; the limit is %d levels", MaxDepth)

// ParseWrite reads one line of JSON as a write. Unknown fields are ignored.
func ParseWrite(line []byte) (Write, error) {
	var in struct {
		Entity
		Kind string          `json:"kind"`
		Also []Entity        `json:"also"`
		Body json.RawMessage `json:"body"`
		Form string          `json:"form"`
	}
	if !utf8.Valid(line) {
		return Write{}, errors.New("the write is not UTF-8 text; save the file as UTF-8")
	}
	line = bytes.TrimPrefix(line, []byte("\ufeff"))
	if err := json.Unmarshal(line, &in); err != nil {
		return Write{}, explainJSON(err)
	}
	if name := repeated(gjson.ParseBytes(line), "type", "key", "kind", "also", "body", "form"); name != "" {
		return Write{}, fmt.Errorf("%q is given twice; capitals make no difference to a field's name", name)
	}
	w := Write{Entities: []Entity{in.Entity}, Kind: in.Kind, Body: in.Body, Form: in.Form}
	for _, e := range in.Also {
		if len(w.Entities) <= MaxEntities && !slices.Contains(w.Entities, e) {
			w.Entities = append(w.Entities, e)
		}
	}
	if w.mangled(line) {
		return Write{}, errors.New(`a type, key, kind or form has half of a \u surrogate pair, which is not text`)
	}
	// In valid JSON a line break can only be white space, and exports keep one event to a line.
	for i, c := range w.Body {
		if c == '\n' || c == '\r' {
			w.Body[i] = ' '
		}
	}
	// Check does not ask this, since it also judges events that an earlier release took.
	if TooDeep(w.Body) {
		return w, ErrTooDeep
	}
	return w, w.Check()
}

// repeated finds a name that two fields of an object have, in any case. Decoding takes the last of them in silence,
// and so could file a record under another patient.
func repeated(object gjson.Result, names ...string) (name string) {
	seen := make([]bool, len(names))
	object.ForEach(func(key, value gjson.Result) bool {
		i := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, key.Str) })
		switch {
		case i < 0:
			return true
		case seen[i]:
			name = names[i]
		case names[i] == "also":
			for _, entity := range value.Array() {
				name = cmp.Or(name, repeated(entity, "type", "key"))
			}
		}
		seen[i] = true
		return name == ""
	})
	return name
}

// mangled reports whether decoding put U+FFFD in a name in place of an escape. Two patients' keys could then be one.
func (w Write) mangled(line []byte) bool {
	replaced := func(name string) bool { return strings.ContainsRune(name, utf8.RuneError) }
	if !replaced(w.Kind) && !replaced(w.Form) && !slices.ContainsFunc(w.Entities, func(e Entity) bool { return replaced(e.Type) || replaced(e.Key) }) {
		return false
	}
	return !bytes.ContainsRune(line, utf8.RuneError) && !bytes.Contains(bytes.ToLower(line), []byte(`\ufffd`))
}

func explainJSON(err error) error {
	wrong, ok := errors.AsType[*json.UnmarshalTypeError](err)
	switch {
	case !ok:
		return fmt.Errorf("the write is not valid JSON: %w", err)
	case wrong.Field == "":
		return fmt.Errorf("the write must be a JSON object, not a JSON %s", wrong.Value)
	default:
		return fmt.Errorf("%q cannot be a JSON %s", strings.TrimPrefix(wrong.Field, "Entity."), wrong.Value)
	}
}

// Check says why the write cannot be kept, if it cannot.
func (w Write) Check() error {
	if err := w.checkNames(); err != nil {
		return err
	}
	return checkBody(w.Body, IsPictureKind(w.Kind))
}

func (w Write) checkNames() error {
	if len(w.Entities) == 0 || len(w.Entities) > MaxEntities {
		return fmt.Errorf("a write names 1 to %d entities", MaxEntities)
	}
	for i, e := range w.Entities {
		if err := cmp.Or(checkName("type", e.Type), checkName("key", e.Key)); err != nil {
			return err
		}
		if slices.Contains(w.Entities[:i], e) {
			return fmt.Errorf("%s %q is named twice", e.Type, e.Key)
		}
	}
	if len(w.Form) > MaxName {
		return checkName("form", w.Form)
	}
	return checkName("kind", w.Kind)
}

func checkName(field, value string) error {
	switch {
	case value == "":
		return fmt.Errorf("%q is missing or empty", field)
	case len(value) > MaxName:
		return fmt.Errorf("%q is %d bytes; the limit is %d", field, len(value), MaxName)
	case !utf8.ValidString(value):
		return fmt.Errorf("%q is not UTF-8 text", field)
	}
	return nil
}

func checkBody(body []byte, picture bool) error {
	switch {
	case picture && len(body) > MaxPicture:
		return fmt.Errorf("%w: %d bytes; the limit for a picture is %d (16 MiB)", ErrTooLarge, len(body), MaxPicture)
	case !picture && len(body) > MaxBody:
		return fmt.Errorf(`%w: %d bytes; the limit is %d (2 MiB), or 16 MiB for the kind "picture"`, ErrTooLarge, len(body), MaxBody)
	case len(body) == 0 || body[0] != '{' || !json.Valid(body) || !utf8.Valid(body):
		return errors.New(`"body" must be a JSON object`)
	case bytes.ContainsAny(body, "\r\n"):
		return errors.New(`"body" must be on one line`)
	}
	return nil
}

// Check says why the event is not whole and well formed, if it is not.
func (e *Event) Check() error {
	if err := e.checkHeader(); err != nil {
		return err
	}
	if err := checkBody(e.Body, e.Detached()); err != nil {
		return err
	}
	return e.CheckBlob()
}

// CheckAhead is Check for an event that may be bare.
func (e *Event) CheckAhead() error {
	if e.Bare() {
		return e.checkHeader()
	}
	return e.Check()
}

func (e *Event) checkHeader() error {
	if e.Detached() && (e.Blob() == Blob{} || !IsPictureKind(e.Kind)) {
		return errors.New("the event names a picture that it cannot have")
	}
	if !e.ID.wellFormed() || e.After.Boot>>BootBits != 0 {
		return errors.New("the event's id is malformed")
	}
	if len(e.Seen.All) > MaxSeenSpans || len(e.Seen.Essential) > MaxSeenSpans {
		return errors.New("the event's record of what its author held is too long")
	}
	if err := e.Fields.checkAsWritten(); err != nil {
		return err
	}
	return Write{Entities: e.Entities, Kind: e.Kind}.checkNames()
}

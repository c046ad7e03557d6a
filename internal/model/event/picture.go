package event

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// This file defines pictures. A picture is an event whose body is a blob: the event names the body by its size and hash, and
// every hash and signature of the event leaves the body out. So the event can be sent, stamped and checked bare, ahead of its
// body, and the body can be proved whenever and from whomever it comes.

const (
	// LeastPicture is the size from which a body is worth sending apart.
	LeastPicture = 8 << 10
	// MaxPicture is the most bytes of JSON in a picture's body.
	MaxPicture = 16 << 20
	// leastOldPicture is the size from which releases up to 0.8.0 kept a body apart from its page.
	leastOldPicture = 32 << 10
)

// PictureType is that of an entity which is one picture, and which a small record on a patient's chart names.
const PictureType = "picture"

var pictureKinds = []string{"picture", "photo", "photograph", "image", "xray", "radiograph"}

var errWrongBlob = errors.New("the picture is not the one that its record names")

// IsPictureKind reports whether writes of a kind carry pictures, however it is spelt.
func IsPictureKind(kind string) bool {
	if kind == "" || !strings.ContainsRune("pixrPIXR", rune(kind[0])) { // as nearly all are, and every entry is asked
		return false
	}
	return slices.Contains(pictureKinds, PlainName(kind))
}

// NamedPicture is the entity of the picture that a small record names in its field "picture", as a photo on a patient's chart does.
func (e *Event) NamedPicture() (picture Entity, ok bool) {
	if len(e.Body) >= LeastPicture || !IsPictureKind(e.Kind) {
		return picture, false
	}
	key := BodyField(e.Body, "picture").Str
	return Entity{Type: PictureType, Key: key}, key != ""
}

// Captioned is the event with only the short fields of its blob, for a screen that does not show the image. Any other event
// stays as it is. The result fails CheckBlob, so nothing can store it in the picture's place.
func (e Event) Captioned() Event {
	const longestField = 1000
	if e.Body == nil || !e.Detached() {
		return e
	}
	var fields []string
	room := LeastPicture / 2
	gjson.ParseBytes(e.Body).ForEach(func(name, value gjson.Result) bool {
		if size := len(name.Raw) + len(value.Raw) + len(":,"); len(value.Raw) <= longestField && size <= room {
			fields, room = append(fields, name.Raw+":"+value.Raw), room-size
		}
		return true
	})
	e.Body = []byte("{" + strings.Join(fields, ",") + "}")
	return e
}

// A Blob is what an event says of a body that follows it.
type Blob struct {
	Size int
	Hash Hash
}

func blobOf(body []byte) Blob { return Blob{Size: len(body), Hash: sha256.Sum256(body)} }

// Detach makes a blob of a new event's body, if that is a picture.
func (e *Event) Detach() {
	if len(e.Body) >= LeastPicture && IsPictureKind(e.Kind) {
		blob := blobOf(e.Body)
		e.Fields = e.Fields.With(TagBlob, string(append(AppendNumbers(nil, uint64(blob.Size)), blob.Hash[:]...)))
	}
}

// NotePicturesBefore is for a new event, unless its fields have no room.
func (e *Event) NotePicturesBefore(n uint32) {
	if n == 0 {
		return
	}
	if noted := e.Fields.With(TagAfterPictures, string(AppendNumbers(nil, uint64(n)))); len(noted) <= MaxAuthorFields {
		e.Fields = noted
	}
}

// PicturesBefore is how many of the writes just before this one in its boot are pictures, by its author's word. Records overtake
// pictures, so a server that never gets those needs this to know that no dose is among them.
func (e *Event) PicturesBefore() uint32 {
	n, _, _ := cutNumber(e.Fields.Get(TagAfterPictures))
	return uint32(min(n, uint64(max(e.ID.Counter, 1)-1)))
}

// PicturesBeforeLink is the same for the last writes of the boot that this one's follows. It is zero unless every earlier write
// of this boot is a picture too.
func (e *Event) PicturesBeforeLink() uint32 {
	n, _, _ := cutNumber(e.Fields.Get(TagAfterPictures))
	return uint32(min(n-uint64(e.PicturesBefore()), uint64(e.After.Counter)))
}

// Detached reports whether the event's body is a blob.
func (e *Event) Detached() bool { return e.Fields != "" && e.Fields.Get(TagBlob) != "" }

// Bare reports whether the event's body is a blob that is not with it.
func (e *Event) Bare() bool { return e.Body == nil && e.Detached() }

// Blob is zero unless the event is detached, and names a body that a picture could have.
func (e *Event) Blob() Blob {
	size, hash, ok := cutNumber(e.Fields.Get(TagBlob))
	if !ok || len(hash) != len(Hash{}) || size < LeastPicture || size > MaxPicture {
		return Blob{}
	}
	return Blob{Size: int(size), Hash: Hash([]byte(hash))}
}

// WithoutBlob is the event as it goes ahead of its blob. Any other event stays as it is.
func (e Event) WithoutBlob() Event {
	if e.Detached() {
		e.Body = nil
	}
	return e
}

// BodyBytes is the size of the event's body, even if that has yet to follow.
func (e *Event) BodyBytes() int {
	if e.Bare() {
		return e.Blob().Size
	}
	return len(e.Body)
}

// CheckBlob fails if the event has a body, and names another. No hash of a detached event shows that.
func (e *Event) CheckBlob() error {
	if e.Body != nil && e.Detached() && blobOf(e.Body) != e.Blob() {
		return errWrongBlob
	}
	return nil
}

// IsPicture reports whether the entry is one, or is missing and would be. An earlier release's is told by its kind and size.
func (e *Entry) IsPicture() bool {
	return e.Detached() || !e.Essential && (e.Body == nil || len(e.Body) >= leastOldPicture) && IsPictureKind(e.Kind)
}

// AppendHashed adds the bytes that the event's signatures cover: its canonical bytes, less any blob.
func (e *Event) AppendHashed(b []byte) []byte {
	if len(e.Body) < LeastPicture {
		return e.Append(b)
	}
	bare := e.WithoutBlob()
	return bare.Append(b)
}

// AppendHashed adds the bytes that the entry's digest and every fingerprint cover: its canonical bytes, less any blob.
func (e *Entry) AppendHashed(b []byte) []byte { return e.Event.AppendHashed(e.appendStamp(b)) }

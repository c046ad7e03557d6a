package record

import (
	"bytes"
	"encoding/base64"
	"encoding/json"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A photo is two records. The picture is a large body on an entity of its own, and a small record on the patient's
// chart names it. Every phone follows the charts of patients in care, so a picture on one would cross the air to all of them.
// Staff correct and move only the small one.
const (
	KindPhoto   = "photo"
	KindPicture = "picture"
	PictureType = "picture"
)

// LargestImage is the most bytes of a picture's file: a round number that fits in the largest body, in base 64.
const LargestImage = event.MaxPicture / 4 * 3 / 100_000 * 100_000

// An ImageFormat is a kind of file that a picture can be.
type ImageFormat struct {
	Field                string // of the picture's body, which has the file in base 64
	MediaType, Extension string
	signature            string // the first bytes of every such file
}

var imageFormats = []ImageFormat{
	{Field: "jpeg", MediaType: "image/jpeg", Extension: ".jpg", signature: "\xff\xd8\xff"},
	{Field: "png", MediaType: "image/png", Extension: ".png", signature: "\x89PNG\r\n\x1a\n"},
}

// An Image is a picture's file, byte for byte.
type Image struct {
	ImageFormat
	File []byte
}

// ImageFrom takes a file that staff have chosen, or says why it cannot be a picture.
func ImageFrom(file []byte) (Image, error) {
	if len(file) > LargestImage {
		return Image{}, phrase.Error("photo.tooLarge", "most", float64(LargestImage)/1e6)
	}
	for _, format := range imageFormats {
		if bytes.HasPrefix(file, []byte(format.signature)) {
			return Image{format, file}, nil
		}
	}
	return Image{}, phrase.Error("photo.wrongFormat")
}

// ImageIn gives the image in a picture's body. Its File is nil if the body has none.
func ImageIn(body []byte) Image {
	for _, format := range imageFormats {
		if file, err := base64.StdEncoding.DecodeString(event.BodyField(body, format.Field).Str); err == nil && len(file) > 0 {
			return Image{format, file}
		}
	}
	return Image{}
}

// Write gives the picture that holds the image, under a key and for a patient.
func (i Image) Write(key, patient string) event.Write {
	name, _ := json.Marshal(patient) // a string always encodes
	body := make([]byte, 0, len(name)+base64.StdEncoding.EncodedLen(len(i.File))+32)
	body = append(append(append(body, `{"patient":`...), name...), `,"`+i.Field+`":"`...)
	body = append(base64.StdEncoding.AppendEncode(body, i.File), `"}`...)
	return event.Write{Entities: []event.Entity{{Type: PictureType, Key: key}}, Kind: KindPicture, Body: body}
}

// Picture gives the entity of the picture that a photo names. It is zero for any other record.
func (r *Record) Picture() event.Entity {
	if r.Kind != KindPhoto {
		return event.Entity{}
	}
	if key := r.Field("picture"); key != "" && len(key) <= event.MaxName {
		return event.Entity{Type: PictureType, Key: key}
	}
	return event.Entity{}
}

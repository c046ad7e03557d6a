package referral

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// MostPictureBytes limits the pictures of one file. It has room for the largest, and dozens of photos beside it.
const MostPictureBytes = 24 << 20

// A Picture is the image of one of a file's photos, whose line is in its History.
type Picture struct {
	Origin string `json:"origin"` // of that line
	// Hash is the SHA-256 of its file, in hexadecimal. The file itself is outside the JSON, so this is how it is signed.
	Hash string `json:"hash"`
	File []byte `json:"-"`
}

func hashOf(file []byte) string {
	sum := sha256.Sum256(file)
	return hex.EncodeToString(sum[:])
}

// Chosen has the files of the pictures that are to travel, by their keys.
type Chosen map[string][]byte

// addPictures takes those of the chosen pictures whose photos may travel. The cover says so if any other is left behind.
func (g *gatherer) addPictures(records record.History, chosen Chosen) {
	for _, r := range records {
		if file := chosen[r.Picture().Key]; file != nil {
			g.Pictures = append(g.Pictures, Picture{Origin: g.line(r).Origin, Hash: hashOf(file), File: file})
		} else {
			g.lacksIf(r.Field("picture") != "", LacksAttachments)
		}
	}
}

// asSent gives the contents that are signed. A file with pictures says that it lacks attachments until its reader has taken
// those, so that a release which cannot take them does not call it complete.
func (c Contents) asSent() Contents {
	if len(c.Pictures) > 0 && !slices.Contains(c.Cover.Lacks, LacksAttachments) {
		c.Cover.Lacks, c.AllPictures = append(slices.Clone(c.Cover.Lacks), LacksAttachments), true
	}
	return c
}

// pictureFiles gives what goes beside the JSON.
func (c Contents) pictureFiles() (files [][]byte, _ error) {
	total := 0
	for _, p := range c.Pictures {
		files, total = append(files, p.File), total+len(p.File)
	}
	if total > MostPictureBytes {
		return nil, phrase.Error("referral.tooManyPictures", "most", MostPictureBytes/1_000_000)
	}
	return files, nil
}

// takeFiles gives each picture its file, and reports whether those are the ones that were signed.
func (c *Contents) takeFiles(files [][]byte) bool {
	if !slices.EqualFunc(c.Pictures, files, func(p Picture, file []byte) bool { return p.Hash == hashOf(file) }) {
		return false
	}
	for i := range files {
		c.Pictures[i].File = files[i]
	}
	c.Cover.Lacks = slices.DeleteFunc(c.Cover.Lacks, func(reason string) bool { return reason == LacksAttachments && c.AllPictures })
	return true
}

// pictureOf gives the picture that came with a line, or nil.
func (c Contents) pictureOf(l Line) *Picture {
	if i := slices.IndexFunc(c.Pictures, func(p Picture) bool { return p.Origin == l.Origin }); i >= 0 && l.Kind == record.KindPhoto {
		return &c.Pictures[i]
	}
	return nil
}

// takePicture makes a photo this site's own, unless it has been already. The picture goes first, so that no chart names one
// that was never kept.
func (w *writer) takePicture(l Line, p *Picture) {
	if w.used[copyName{l.Origin, l.Kind}] || w.elsewhere[record.Original(l.Origin)] || len(w.here.facts[l.fact()]) > 0 {
		return
	}
	image, err := record.ImageFrom(p.File)
	if err != nil {
		w.fail(phrase.Error("referral.damaged"))
		return
	}
	key := hashOf([]byte(w.Patient + " " + l.Origin + " " + p.Hash))[:32] // the same if taking the file in is cut short and begun again
	w.send(image.Write(key, w.Patient))
	body := w.marks(l)
	body["text"], body["picture"], body["bytes"] = l.draft().Field("text"), key, len(p.File)
	w.used[copyName{l.Origin, l.Kind}] = true
	w.write(record.KindPhoto, body)
}

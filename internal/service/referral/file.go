package referral

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/nacl/secretbox"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
)

const (
	magic = "lifeboat referral 1\n"
	// mostText limits a file's contents before compression, apart from its pictures.
	mostText = 16 << 20
	// MostBytes limits a file.
	MostBytes = mostText + MostPictureBytes
	// MostRecords is more than fit in a file, since no line is shorter than 80 bytes.
	MostRecords = mostText / 80

	// codeAlphabet has 32 characters, without I, O, S and Z, which are misread as digits.
	codeAlphabet = "0123456789ABCDEFGHJKLMNPQRTUVWXY"
	// codeLength gives 100 random bits. That is too many to guess, so the key needs no slow hash.
	codeLength = 20
	nonceSize  = 24
)

// A Signer is the server or the phone that makes a file.
type Signer struct {
	Site trust.Key
	// Cert has the signer's key. A server's also has its kit's signature, and a phone's has none.
	Cert trust.Cert
	Sign func(message []byte) trust.Signature
}

// signed is what a file's encryption covers.
type signed struct {
	Packed    []byte // the Contents, as compressed JSON
	Site      trust.Key
	Signer    trust.Cert
	Signature trust.Signature
	Pictures  [][]byte `cbor:",omitempty"` // the files whose hashes are in the Contents
}

func (s signed) message() []byte { return slices.Concat(s.Site[:], s.Packed) }

// Made is a file, with what its sender must pass on by another way.
type Made struct {
	Cover
	Text phrase.Phrase `json:"text"` // the cover in words, as the receiver will read it
	File []byte        `json:"file"`
	Code string        `json:"code"`
}

// Seal signs and encrypts a referral under a new code.
func Seal(c Contents, by Signer) (Made, error) { return SealUnder(NewCode(), c, by) }

// SealUnder is Seal for files that travel together, and share a code from NewCode.
func SealUnder(code string, c Contents, by Signer) (Made, error) {
	text, err := json.Marshal(c.asSent())
	if err != nil {
		return Made{}, err
	}
	if len(text) > mostText {
		return Made{}, phrase.Error("referral.tooLarge")
	}
	s := signed{Packed: pack.Deflate(text), Site: by.Site, Signer: by.Cert}
	if s.Pictures, err = c.pictureFiles(); err != nil {
		return Made{}, err
	}
	s.Signature = by.Sign(s.message())

	var nonce [nonceSize]byte
	_, _ = rand.Read(nonce[:]) // it never fails
	file := secretbox.Seal(append([]byte(magic), nonce[:]...), pack.Encode(s), &nonce, keyOf(code))
	checksum := sha256.Sum256(file)
	cover := s.vouch(c.Cover)
	return Made{Cover: cover, Text: cover.Says(), File: append(file, checksum[:]...), Code: code}, nil
}

// Open decrypts a file and checks its signature. The checksum serves only to tell a damaged file from a wrong code.
func Open(file []byte, code string) (c Contents, _ error) {
	end := len(file) - sha256.Size
	switch {
	case !bytes.HasPrefix(file, []byte(magic)) || len(file) > MostBytes:
		return c, phrase.Error("referral.notOne")
	case end < len(magic)+nonceSize || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]):
		return c, phrase.Error("referral.damaged")
	}
	nonce := [nonceSize]byte(file[len(magic):])
	plain, opened := secretbox.Open(nil, file[len(magic)+nonceSize:end], &nonce, keyOf(code))
	if !opened {
		return c, phrase.Error("referral.wrongCode")
	}
	var s signed
	if pack.DecodeStored(plain, &s) != nil || !s.Signer.Key.Signed(trust.ForReferral, s.message(), s.Signature) {
		return c, phrase.Error("referral.badSignature")
	}
	text, err := pack.Inflate(s.Packed, mostText)
	if err != nil || json.Unmarshal(text, &c) != nil || !c.takeFiles(s.Pictures) {
		return c, phrase.Error("referral.damaged")
	}
	c.Cover = s.vouch(c.Cover)
	return c, nil
}

// vouch fills in what the signatures prove, whatever the cover itself says of that.
func (s signed) vouch(c Cover) Cover {
	c.Certified = s.Signer.From(s.Site)
	key := s.Signer.Key
	if c.Certified {
		key = s.Site
	}
	c.Fingerprint = fmt.Sprintf("%X-%X-%X-%X", key[0:2], key[2:4], key[4:6], key[6:8])
	c.Complete = len(c.Lacks) == 0
	return c
}

// NewCode draws a code, in groups of four.
func NewCode() string {
	var drawn [codeLength]byte
	_, _ = rand.Read(drawn[:]) // it never fails
	var code strings.Builder
	for i, b := range drawn {
		if i > 0 && i%4 == 0 {
			code.WriteByte('-')
		}
		code.WriteByte(codeAlphabet[int(b)%len(codeAlphabet)])
	}
	return code.String()
}

var asDrawn = strings.NewReplacer("-", "", "I", "1", "O", "0", "S", "5", "Z", "2")

// keyOf takes a code as people type one: in either case, with any script's digits, and with or without its dashes.
func keyOf(code string) *[32]byte {
	plain := asDrawn.Replace(strings.ToUpper(strings.Join(strings.Fields(words.Fold(code)), "")))
	return new(sha256.Sum256([]byte(magic + plain)))
}

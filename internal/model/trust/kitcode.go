package trust

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"strings"
	"unicode"
)

// ErrKitCode means that a text is not the code of any kit.
var ErrKitCode = errors.New("that is not a new kit's code, or it is mistyped: one has five groups of four letters and digits")

// A KitCode names a new kit to the people who agree to it. It is no secret. It is 80 bits of a hash of the kit's key, so
// nobody can make another kit with the same code.
type KitCode [10]byte

const (
	codeLetters = 16
	codeGroup   = 4
)

// Crockford's alphabet leaves out the letters that are taken for digits.
var (
	crockford  = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	lookalikes = strings.NewReplacer("O", "0", "I", "1", "L", "1")
)

// CodeOfKit is the code of the kit that has a key.
func CodeOfKit(kit Key) KitCode {
	sum := sha256.Sum256(append([]byte("lifeboat 1 kit code\n"), kit[:]...))
	return KitCode(sum[:])
}

// letters is the code, and then one more group by which a typing mistake is caught.
func (c KitCode) letters() string {
	check := sha256.Sum256(c[:])
	return crockford.EncodeToString(c[:]) + crockford.EncodeToString(check[:])[:codeGroup]
}

// String is the code in groups, to be read out and typed.
func (c KitCode) String() string {
	var groups []string
	for rest := c.letters(); rest != ""; rest = rest[codeGroup:] {
		groups = append(groups, rest[:codeGroup])
	}
	return strings.Join(groups, "-")
}

// ParseKitCode reads a code as someone has typed it. Case, spaces and dashes do not matter.
func ParseKitCode(typed string) (code KitCode, _ error) {
	separator := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	letters := lookalikes.Replace(strings.ToUpper(strings.Join(strings.FieldsFunc(typed, separator), "")))
	data, _ := crockford.DecodeString(letters[:min(len(letters), codeLetters)]) // what is not in the alphabet fails the check
	copy(code[:], data)
	if code.letters() != letters {
		return KitCode{}, ErrKitCode
	}
	return code, nil
}

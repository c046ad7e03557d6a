package kit

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Why a kit cannot be read.
var (
	ErrNotKit  = errors.New(`not a Lifeboat kit: one is plain text that starts with "Lifeboat kit 1", or with its code, "` + opening + `"`)
	ErrDamaged = errors.New("the kit is damaged or mistyped")
)

const (
	title     = "LIFEBOATKIT"
	version   = "1"
	opening   = "GHC2" // of every code of this version
	rowBytes  = 15     // of the kit in each row of the code
	rowChars  = 24     // that those bytes take
	group     = 4      // characters between spaces; the last group of a row is its check
	sumBytes  = 4
	maxLength = 64 << 10
)

// Crockford's alphabet leaves out the letters that are taken for digits.
var (
	alphabet   = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	lookalikes = strings.NewReplacer("O", "0", "I", "1", "L", "1")
)

// Marshal returns the kit's file: a title, then rows of code that each end in their own check.
func (k *Kit) Marshal() []byte {
	body := must(cbor.Marshal(k))
	body = append(body, checksum(body)...)
	body = append(body, make([]byte, (rowBytes-len(body)%rowBytes)%rowBytes)...)
	text := fmt.Appendf(nil, "Lifeboat kit %s  # %s\n", version, k.Name)
	for n := 0; n*rowBytes < len(body); n++ {
		row := alphabet.EncodeToString(body[n*rowBytes:][:rowBytes])
		groups := slices.Collect(slices.Chunk([]byte(row+rowCheck(n, row)), group))
		text = fmt.Appendf(text, "%s\n", bytes.Join(groups, []byte(" ")))
	}
	return text
}

// Parse reads a kit's file, its printable copy, or the rows of code alone, in UTF-8 or UTF-16.
// It ignores case, spacing, punctuation and whatever follows a # on a line.
func Parse(text []byte) (*Kit, error) {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // what cannot be decoded fails a check
	rows, err := skipTitle(significant(text))
	if err != nil {
		return nil, err
	}
	body, err := decodeRows(lookalikes.Replace(strings.Join(rows, "")))
	if err != nil {
		return nil, err
	}
	k := new(Kit)
	rest, err := cbor.UnmarshalFirst(body, k)
	if err != nil || !bytes.HasPrefix(rest, checksum(body[:len(body)-len(rest)])) {
		return nil, fmt.Errorf("%w: its last rows are missing, or come from another kit", ErrDamaged)
	}
	return k, k.validate()
}

// Load reads a kit from a file.
func Load(path string) (*Kit, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the kit: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(f, maxLength))
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, fmt.Errorf("cannot read the kit: %w", err)
	}
	k, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return k, nil
}

// significant returns the letters and digits, in upper case, of each line that has any before a #.
func significant(text []byte) (lines []string) {
	for line := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		line, _, _ = bytes.Cut(line, []byte("#"))
		line = slices.DeleteFunc(bytes.ToUpper(line), func(c byte) bool { return (c < '0' || c > '9') && (c < 'A' || c > 'Z') })
		if len(line) > 0 {
			lines = append(lines, string(line))
		}
	}
	return lines
}

// skipTitle drops the title, if there is one. The site's name may follow the version in it.
func skipTitle(lines []string) (rows []string, err error) {
	if len(lines) == 0 {
		return nil, ErrNotKit
	}
	rest, titled := strings.CutPrefix(lines[0], title)
	switch {
	case !titled && strings.HasPrefix(rest, opening):
		return lines, nil
	case !titled:
		return nil, ErrNotKit
	case !strings.HasPrefix(lookalikes.Replace(rest), version):
		return nil, fmt.Errorf("the kit says that it is of version %.10q, and this program reads version %s", rest, version)
	}
	return lines[1:], nil
}

func decodeRows(code string) (body []byte, err error) {
	for n := 0; code != ""; n, code = n+1, code[rowChars+group:] {
		if len(code) < rowChars+group || code[rowChars:][:group] != rowCheck(n, code[:rowChars]) {
			return nil, fmt.Errorf("%w: look at row %d of its code", ErrDamaged, n+1)
		}
		if body, err = alphabet.AppendDecode(body, []byte(code[:rowChars])); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return body, nil
}

// rowCheck is the first 20 bits of SHA-256(the row's number from 0, as one byte ‖ its characters).
func rowCheck(n int, row string) string {
	return alphabet.EncodeToString(checksum(append([]byte{byte(n)}, row...)))[:group]
}

func checksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:sumBytes]
}

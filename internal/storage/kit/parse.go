package kit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	rowLength = rowChars + group
	// widestGap is how many letters and digits may come between two rows, as a chat's prefix or a page's footer does.
	widestGap = 400
	// mostCopies is how many first rows are followed up. With widestGap, it bounds the time that any text can take.
	mostCopies = 16
)

// title is "Lifeboat kit" and the version, as flatten leaves them.
var title = regexp.MustCompile(`11FEB0ATK1T(\d)`)

var errIncomplete = fmt.Errorf("%w: its last rows are missing, or come from another kit", ErrDamaged)

// Parse finds a kit in a text, in UTF-8 or UTF-16. Each row of the code carries its own check, and is known by that
// alone. So case, spacing and line breaks do not matter, nor does whatever a mail or a chat has put around the rows.
func Parse(text []byte) (*Kit, error) {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // what cannot be decoded fails a check
	code := flatten(text)
	var found *Kit
	problem := whyNoFirstRow(code)
	for range mostCopies {
		start := findRow(code, 0)
		if start < 0 {
			break
		}
		k, err := readRows(code[start:])
		if err != nil && findRow(code[:start], 1) >= 0 {
			err = fmt.Errorf("%w: row 1 of its code comes after row 2", ErrDamaged)
		}
		code = code[start+rowLength:]
		switch {
		case err != nil:
			problem = err
		case found != nil && found.Seed != k.Seed && found.Site() == k.Site():
			return nil, fmt.Errorf("this has two kits of the site %q; keep only the newer", k.Name)
		case found != nil && found.Seed != k.Seed:
			return nil, fmt.Errorf("this has the kits of two sites, %q (%s) and %q (%s); keep only one",
				found.Name, Code(found.Site()), k.Name, Code(k.Site()))
		default:
			found = k
		}
	}
	if found == nil {
		return nil, problem
	}
	found.Network = readNetwork(string(text))
	return found, found.validate()
}

// flatten returns only the letters and digits of a text, in the code's alphabet.
func flatten(text []byte) string {
	kept := slices.DeleteFunc(bytes.ToUpper(text), func(c byte) bool { return (c < '0' || c > '9') && (c < 'A' || c > 'Z') })
	return lookalikes.Replace(string(kept))
}

// whyNoFirstRow is the error for a text in which no row 1 passes its check.
func whyNoFirstRow(code string) error {
	titled := title.FindStringSubmatchIndex(code)
	switch {
	case titled != nil && code[titled[2]:titled[3]] != version:
		return fmt.Errorf("the kit says that it is of version %q, and this program reads version %s", code[titled[2]:titled[3]], version)
	case titled != nil && len(code)-titled[1] < rowChars:
		return errIncomplete
	case titled != nil, strings.HasPrefix(code, opening):
		return mistyped(0)
	}
	return ErrNotKit
}

func mistyped(n int) error { return fmt.Errorf("%w: look at row %d of its code", ErrDamaged, n+1) }

// findRow returns where row n, counted from 0, first starts, or -1.
func findRow(code string, n int) int {
	for at := 0; at+rowLength <= len(code); at++ {
		row := code[at:][:rowLength]
		if (n > 0 || strings.HasPrefix(row, opening)) && row[rowChars:] == rowCheck(n, row[:rowChars]) {
			return at
		}
	}
	return -1
}

// readRows reads rows in order until they make a kit.
func readRows(code string) (*Kit, error) {
	var body []byte
	for n := 0; code != ""; n++ {
		at := findRow(code[:min(len(code), widestGap+rowLength)], n)
		if at < 0 {
			return nil, mistyped(n)
		}
		var err error
		body, err = alphabet.AppendDecode(body, []byte(code[at:][:rowChars]))
		if err != nil {
			return nil, errors.Join(mistyped(n), err)
		}
		code = code[at+rowLength:]

		k, err := decodeBody(body)
		if err == nil {
			return k, nil
		}
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			break
		}
	}
	return nil, errIncomplete
}

// heritageOpening begins every heritage: an array of four, and then a string of 32 bytes.
const heritageOpening = "\x84\x58\x20"

// renewalMark is CBOR's true. It follows a heritage that has RenewsTLS.
const renewalMark = "\xf5"

// decodeBody reads a kit, its heritage if it has one, and their checksum. It gives io.ErrUnexpectedEOF if more rows are needed.
func decodeBody(body []byte) (*Kit, error) {
	k := new(Kit)
	isSum := func(rest []byte) bool { return bytes.HasPrefix(rest, checksum(body[:len(body)-len(rest)])) }
	rest, err := cbor.UnmarshalFirst(body, k)
	if err == nil && !isSum(rest) && bytes.HasPrefix(rest, []byte(heritageOpening)) {
		rest, err = cbor.UnmarshalFirst(rest, &k.Heritage)
		if err == nil && !isSum(rest) {
			rest, k.Heritage.RenewsTLS = bytes.CutPrefix(rest, []byte(renewalMark))
		}
	}
	switch {
	case err != nil || len(rest) < sumBytes:
		return nil, io.ErrUnexpectedEOF
	case !isSum(rest):
		return nil, errIncomplete
	}
	return k, nil
}

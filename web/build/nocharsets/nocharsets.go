// Package nocharsets stands in for the East Asian character sets when the QR decoder is built into the phone app.
// Their tables are a sixth of the download, and Lifeboat's own codes are ASCII. It has only the names that the decoder uses.
package nocharsets

import (
	"errors"

	"golang.org/x/text/encoding"
)

// Text in any of these reads as one replacement character, which is no link of Lifeboat's.
var (
	ShiftJIS = encoding.Replacement
	EUCJP    = encoding.Replacement
	EUCKR    = encoding.Replacement
	GB18030  = encoding.Replacement
	Big5     = encoding.Replacement
)

// IANA knows no character set by name. The real index would bring in every table.
var IANA index

type index struct{}

var errLeftOut = errors.New("the app has no index of character sets")

// Encoding always fails.
func (index) Encoding(string) (encoding.Encoding, error) { return nil, errLeftOut }

// Name always fails.
func (index) Name(encoding.Encoding) (string, error) { return "", errLeftOut }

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
)

// Why a kit cannot be read.
var (
	ErrNotKit  = errors.New(`not a Lifeboat kit: one is plain text with rows of code, the first of which starts with "` + opening + `"`)
	ErrDamaged = errors.New("the kit is damaged or mistyped")
)

const (
	version   = "1"
	opening   = "GHC2" // of every code of this version
	rowBytes  = 15     // of the kit in each row of the code
	rowChars  = 24     // that those bytes take
	group     = 4      // characters between spaces; the last group of a row is its check
	sumBytes  = 4
	maxLength = 256 << 10
)

// Crockford's alphabet leaves out the letters that are taken for digits.
var (
	alphabet   = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	lookalikes = strings.NewReplacer("O", "0", "I", "1", "L", "1")
)

// Marshal returns the kit's file: its code, and what is known of the site's network.
func (k *Kit) Marshal() []byte { return append(k.rows(), k.Network.lines("")...) }

// rows is a title, then rows of code that each end in their own check.
func (k *Kit) rows() []byte {
	body := must(cbor.Marshal(k))
	if k.Heritage != nil {
		body = append(body, must(cbor.Marshal(k.Heritage))...)
		if k.Heritage.RenewsTLS {
			body = append(body, renewalMark...)
		}
	}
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

// rowCheck is the first 20 bits of SHA-256(the row's number from 0, as one byte ‖ its characters).
func rowCheck(n int, row string) string {
	return alphabet.EncodeToString(checksum(append([]byte{byte(n)}, row...)))[:group]
}

func checksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:sumBytes]
}

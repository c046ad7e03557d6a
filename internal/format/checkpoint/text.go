package checkpoint

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const heading = "lifeboat checkpoint 1"

// MaxText bounds a checkpoint's file. That of a site which has had a thousand terms takes 40 KB.
const MaxText = 1 << 20

var errAltered = errors.New("the checkpoint has been altered: its signature does not fit its text")

// statement is the lines that are signed.
func (c Checkpoint) statement() []byte {
	text := fmt.Appendf(nil, "%s\ncode %s\n", heading, c.Code())
	text = fmt.Appendf(text, "time %s\nevents %d\n", time.Unix(c.Time, 0).UTC().Format(time.RFC3339), c.Events)
	for _, span := range c.Covers {
		text = fmt.Appendf(text, "covers %s-%d\n", span.First(), span.To)
	}
	text = fmt.Appendf(text, "fingerprint %s\n", c.Fingerprint)
	if c.ByDigest != nil {
		text = fmt.Appendf(text, "by-digest %s\n", c.ByDigest)
	}
	text = fmt.Appendf(text, "number %s\n", event.Position{Term: c.Name.Term, Seq: c.Name.Serial})
	return fmt.Appendf(text, "site %x\nserver %x\ncertificate %x\n", c.Site, c.Server.Key, c.Server.Proof())
}

// Text is the checkpoint as people keep it.
func (c Checkpoint) Text() []byte { return fmt.Appendf(c.statement(), "signature %x\n", c.Signature) }

// Parse reads what Text wrote, and refuses it unless it is authentic. Mail and editors may have added blank lines,
// indents, carriage returns and a byte-order mark.
func Parse(text []byte) (Checkpoint, error) {
	var c Checkpoint
	lines := tidyLines(text)
	if len(lines) == 0 || lines[0] != heading {
		return c, fmt.Errorf("it is not a checkpoint, which is UTF-8 text that starts with %q", heading)
	}
	for _, line := range lines[1:] {
		field, value, _ := strings.Cut(line, " ")
		if err := c.set(field, value); err != nil {
			return c, fmt.Errorf("the checkpoint's line %.40q cannot be read: %w", line, err)
		}
	}
	if !slices.Equal(lines, tidyLines(c.Text())) || !c.Authentic() {
		return c, errAltered
	}
	return c, nil
}

func tidyLines(text []byte) (lines []string) {
	for line := range bytes.Lines(bytes.TrimPrefix(text, []byte("\uFEFF"))) {
		if words := strings.Fields(string(line)); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return lines
}

func (c *Checkpoint) set(field, value string) (err error) {
	switch field {
	case "code": // it follows from the fingerprint
	case "time":
		var at time.Time
		at, err = time.Parse(time.RFC3339, value)
		c.Time = at.Unix()
	case "events":
		c.Events, err = strconv.Atoi(value)
	case "covers":
		err = c.addSpan(value)
	case "fingerprint":
		err = setBytes(c.Fingerprint[:], value)
	case "by-digest":
		c.ByDigest = new(event.Hash)
		err = setBytes(c.ByDigest[:], value)
	case "number":
		var number event.Position
		err = number.UnmarshalText([]byte(value))
		c.Name = Name{Term: number.Term, Serial: number.Seq}
	case "site":
		err = setBytes(c.Site[:], value)
	case "server":
		err = setBytes(c.Server.Key[:], value)
	case "certificate":
		proof := make([]byte, max(len(c.Server.Signature), len(value)/2))
		err = setBytes(proof, value)
		c.Server = trust.CertOf(c.Server.Key[:], proof)
	case "signature":
		err = setBytes(c.Signature[:], value)
	default:
		err = errors.New("a checkpoint has no such line")
	}
	return err
}

func (c *Checkpoint) addSpan(value string) error {
	from, to, _ := strings.Cut(value, "-")
	var first event.Position
	errFirst := first.UnmarshalText([]byte(from))
	last, errLast := strconv.ParseUint(to, 10, 32)
	span := event.Span{Term: first.Term, From: first.Seq, To: uint32(last)}
	if errFirst != nil || errLast != nil || !span.Valid() {
		return errors.New("it is not a span of positions")
	}
	c.Covers = c.Covers.Union(event.Spans{span})
	return nil
}

func setBytes(into []byte, value string) error {
	if len(value) != hex.EncodedLen(len(into)) {
		return fmt.Errorf("it should have %d hexadecimal digits, all on one line", hex.EncodedLen(len(into)))
	}
	_, err := hex.Decode(into, []byte(value))
	return err
}

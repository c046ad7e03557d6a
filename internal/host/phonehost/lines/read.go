package lines

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lifeboat/internal/model/event"
)

// A Line is one line of input that is not blank.
type Line struct {
	Number int    // counted from 1, blank lines included
	Text   []byte // cut short if the line is over event.MaxLine
	Size   int    // before any cut
}

// Write reads the line as a write.
func (l Line) Write() (event.Write, error) {
	if l.Size > event.MaxLine {
		return event.Write{}, fmt.Errorf("the line is too large: %d bytes; the limit for a body is 2 MiB, or 16 MiB for a picture", l.Size)
	}
	return event.ParseWrite(l.Text)
}

// Read yields each line as soon as it has come. A line's text is valid until the next one is asked for.
func Read(in io.Reader) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		reader := asUTF8(bufio.NewReaderSize(in, 64<<10))
		var line Line
		for {
			err := line.next(reader)
			if err != nil && !errors.Is(err, io.EOF) {
				yield(Line{}, err)
				return
			}
			if !line.blank() && !yield(line, nil) || err != nil {
				return
			}
		}
	}
}

// asUTF8 decodes input that is UTF-16, as Notepad and PowerShell save it: a byte-order mark, then two characters of
// ASCII. The mark alone is not enough, since one bad line must not spoil all that follow.
func asUTF8(in *bufio.Reader) *bufio.Reader {
	if first, err := in.Peek(1); err != nil || first[0] < 0xfe {
		return in
	}
	if start, _ := in.Peek(6); bytes.Count(start, []byte{0}) < 2 {
		return in
	}
	return bufio.NewReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
}

func (l *Line) next(reader *bufio.Reader) error {
	*l = Line{Number: l.Number + 1, Text: l.Text[:0]}
	for {
		part, err := reader.ReadSlice('\n')
		l.Size += len(part)
		if l.Size <= event.MaxLine {
			l.Text = append(l.Text, part...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
}

func (l Line) blank() bool {
	return l.Size <= event.MaxLine && len(bytes.TrimSpace(bytes.TrimPrefix(l.Text, []byte("\ufeff")))) == 0
}

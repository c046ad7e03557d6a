package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
)

// Much that commands print was typed by somebody else, perhaps at another site. It must not add lines or columns, or give
// commands to the terminal. So a format is the program's own, and every argument is escaped unless it is verbatim.

// verbatim is an argument that has a layout of its own: a whole file, or text whose parts have been escaped.
type verbatim string

// printLine is how tell, confirm and a table's row print.
func printLine(w io.Writer, format string, args ...any) error {
	_, err := fmt.Fprintln(w, sprint(format, args...))
	return err
}

// sprint is fmt.Sprintf with its arguments escaped.
func sprint(format string, args ...any) verbatim {
	if false {
		_ = fmt.Sprintf(format, args...) // has go vet check the callers' formats
	}
	safe := make([]any, len(args))
	for i, arg := range args {
		safe[i] = escaping{arg}
	}
	return verbatim(fmt.Sprintf(format, safe...))
}

type escaping struct{ arg any }

func (e escaping) Format(out fmt.State, verb rune) {
	text := fmt.Sprintf(fmt.FormatString(out, verb), e.arg)
	if _, keep := e.arg.(verbatim); !keep {
		text = escaped(text)
	}
	_, _ = io.WriteString(out, text) // fmt gathers it in memory
}

// joined escapes each part, and puts a separator, such as a line break, between them.
func joined(parts []string, separator string) verbatim {
	safe := make([]string, len(parts))
	for i, part := range parts {
		safe[i] = escaped(part)
	}
	return verbatim(strings.Join(safe, separator))
}

// joinersAndMarks cannot be seen, but are part of the spelling of names in Persian, Arabic and other scripts.
const joinersAndMarks = "\u200c\u200d\u200e\u200f\u061c"

// escaped writes what is not graphic as Go does, such as \n or \x1b.
func escaped(text string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) || strings.ContainsRune(joinersAndMarks, r) {
			safe.WriteRune(r)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return safe.String()
}

package languages

import (
	"fmt"
	"regexp"
)

// The parts of a message.
var (
	textOrValue = regexp.MustCompile(`^([^{}]+|\{\s*\w+\s*\})`)
	choiceStart = regexp.MustCompile(`^\{\s*\w+\s*,\s*(plural|select|selectordinal)\s*,\s*([\pL\pM\d_]+|=\d+)\s*\{`)
	nextCase    = regexp.MustCompile(`^\}\s*([\pL\pM\d_]+|=\d+)\s*\{`)
	choiceEnd   = regexp.MustCompile(`^\}\s*\}`)
)

// checkSyntax refuses what the app's parser would. The server's library passes over whatever it does not expect, such as
// doubled braces, or a comma between two cases.
func checkSyntax(message string) error {
	rest := message
	takes := func(part *regexp.Regexp) bool {
		taken := part.FindString(rest)
		rest = rest[len(taken):]
		return taken != ""
	}
	for open := 0; rest != "" || open > 0; {
		switch {
		case takes(textOrValue), open > 0 && takes(nextCase):
		case takes(choiceStart):
			open++
		case open > 0 && takes(choiceEnd):
			open--
		default:
			return fmt.Errorf("it is not in ICU MessageFormat from %.30q on; a value is written as {name}", rest)
		}
	}
	return nil
}

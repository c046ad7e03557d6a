package drill

import (
	"errors"
	"fmt"
	"io"
)

// An Outcome is the result of one drill, of a series, or of a fleet.
type Outcome interface {
	fmt.Stringer
	OK() bool
}

// Print writes an outcome in words to out, or else as JSON to out and in words to log. It returns an error if a promise was broken.
func Print(result Outcome, asJSON bool, out, log io.Writer) error {
	words := out
	if asJSON {
		if err := WriteJSON(out, result); err != nil {
			return err
		}
		words = log
	}
	fmt.Fprintln(words, result)
	if !result.OK() {
		return errors.New("the drill failed")
	}
	return nil
}

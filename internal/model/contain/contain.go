// Package contain turns a panic into an error. It is for work on one chart: a record that made a fold panic would
// otherwise end the program after every restart, and its replacement too.
package contain

import (
	"errors"
	"fmt"
)

// ErrPanic is what every such error wraps.
var ErrPanic = errors.New("a fault in Lifeboat kept a chart from being worked out")

// Panic must itself be deferred, with the address of the function's error.
func Panic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v", ErrPanic, cause)
	}
}

// Call gives f's error, or its panic as one.
func Call(f func() error) (err error) {
	defer Panic(&err)
	return f()
}

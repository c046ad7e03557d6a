package repair

import (
	"errors"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// linesKept is how many earlier lines stay when one is added.
const linesKept = 100

// A Log is the latest damage, in words for the operator. It outlives a reload. The zero value is ready to use.
type Log struct{ lines []string }

// Note records damage to some positions.
func (l *Log) Note(span event.Span, err error) {
	if errors.Is(err, ledger.ErrStale) {
		err = errors.New("the record is gone")
	}
	l.lines = l.lines[max(0, len(l.lines)-linesKept):]
	l.lines = append(l.lines, runstore.Item{Span: span}.Fault(err))
}

// Lines is the damage, the oldest first.
func (l *Log) Lines() []string { return l.lines }
